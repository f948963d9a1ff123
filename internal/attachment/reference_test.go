package attachment

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/norvane/dagkv/internal/files"
)

func encodeUTF16(order binary.AppendByteOrder, text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune(text)) {
		encoded = order.AppendUint16(encoded, unit)
	}
	return string(encoded)
}

func escapeCharacters(text string) (escaped string) {
	for _, character := range text {
		escaped += fmt.Sprintf(`\u%04X`, character)
	}
	return escaped
}

func TestReferencesAreFoundInEachEncoding(t *testing.T) {
	ref := files.ComputeRef([]byte("a photo of a fan"))
	text := strings.Trim(string(FormatReference(ref)), `"`)
	plain, escaped := `{"é\u00e9\u003c":"`+text+`"}`, `{"photo":"`+escapeCharacters(text)+`"}`
	for name, value := range map[string]string{
		"plain":                       plain,
		"twice":                       plain + escaped,
		"quoted":                      strconv.Quote(plain),
		"CSV":                         "1," + text + ",2",
		"escaped":                     escaped,
		"escaped last digit":          strings.Replace(plain, `-16"`, `-1\u0036"`, 1),
		"escaped and quoted":          strconv.Quote(strconv.Quote(escaped)),
		"escaped twice":               escapeCharacters(escaped),
		"truncated escape at the end": plain + `\u006`,
		"UTF-16LE":                    encodeUTF16(binary.LittleEndian, "\ufeff"+plain),
		"UTF-16BE":                    encodeUTF16(binary.BigEndian, "\ufeff"+plain),
		"UTF-16 without a mark":       encodeUTF16(binary.BigEndian, plain),
		"escaped UTF-16":              encodeUTF16(binary.LittleEndian, "\ufeff"+escaped),
	} {
		if found := slices.Collect(FindReferences([]byte(value))); !slices.Equal(found, []files.Ref{ref}) {
			t.Errorf("%s: found %v, expected %v", name, found, ref)
		}
	}
}
