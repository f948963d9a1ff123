package importfile

import (
	"fmt"
	"regexp"
	"strings"
)

var placeholderPattern = regexp.MustCompile(`\{([^{}]+)\}`)

// keyTemplate is literals[0], the value of names[0], literals[1], and so on.
type keyTemplate struct {
	// subject is what needs the names, in an error.
	subject         string
	literals, names []string
	// hasSingleHeader is Options.HasSingleHeader.
	hasSingleHeader bool
}

func parseKeyTemplate(text string) (keyTemplate, error) {
	template := keyTemplate{subject: "--key", literals: placeholderPattern.Split(text, -1)}
	for _, match := range placeholderPattern.FindAllStringSubmatch(text, -1) {
		template.names = append(template.names, match[1])
	}
	if len(template.names) == 0 || strings.ContainsAny(strings.Join(template.literals, ""), "{}") {
		return template, fmt.Errorf("--key %q needs a column or member name in each pair of braces, and at least one, such as 'orders/{id}'", text)
	}
	return template, nil
}

// buildKey takes the value of each of t.names.
func (t keyTemplate) buildKey(values []string) (string, error) {
	var key strings.Builder
	key.WriteString(t.literals[0])
	for i, value := range values {
		switch trimmed := strings.TrimSpace(value); {
		case trimmed == "":
			return "", fmt.Errorf("%q is empty, and %s needs it", t.names[i], t.subject)
		case trimmed != value:
			return "", fmt.Errorf("%q is %.80q, whose outer white space would become part of the key; remove it", t.names[i], value)
		}
		key.WriteString(value)
		key.WriteString(t.literals[i+1])
	}
	return key.String(), nil
}
