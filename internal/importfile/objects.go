package importfile

import (
	"fmt"
	"io"

	"github.com/norvane/dagkv"
)

// parseObjects makes each object of an array or a sequence a document.
func (t keyTemplate) parseObjects(input io.Reader, emit func(record) error) error {
	keyValues := make([]string, len(t.names))
	return jsonFormat{convert: func(document object) (record, error) {
		for i, name := range t.names {
			switch value := document.getValue(name); {
			case value == nil:
				return record{}, fmt.Errorf("--key needs the member %q in each object of a top-level array or sequence; %s", name, document.describeMembers())
			case value.Kind() == '"':
				keyValues[i], _ = document.getString(name)
			case value.Kind() == '0':
				keyValues[i] = string(value)
			default:
				return record{}, fmt.Errorf("%q is %.40s, and --key needs a string or a number", name, value)
			}
		}
		key, err := t.buildKey(keyValues)
		return record{operation: dagkv.Operation{Key: key, Value: document.text}}, err
	}}.parse(input, emit)
}
