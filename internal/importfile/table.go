package importfile

import (
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
)

// ReadTable passes each row of a CSV file to visit, with the names of its columns in lower case. The header has keyColumn, and no row leaves it empty.
// An error names the line.
func ReadTable(input io.Reader, encodingName, keyColumn string, visit func(cells map[string]string) error) error {
	text, err := DecodeText(input, encodingName)
	if err != nil {
		return err
	}
	return keyTemplate{subject: "the file", literals: []string{"", ""}, names: []string{keyColumn}}.parseCSV(text, func(row record) error {
		var named map[string]string
		if err := json.Unmarshal(row.operation.Value, &named); err != nil {
			return err
		}
		cells := make(map[string]string, len(named))
		for name, cell := range named {
			if _, isRepeated := cells[strings.ToLower(name)]; isRepeated {
				return fmt.Errorf("two columns are named %.80q", strings.ToLower(name))
			}
			cells[strings.ToLower(name)] = cell
		}
		return visit(cells)
	})
}
