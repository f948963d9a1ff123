package importfile

import (
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// parseOperations reads operations in a sequence, an array or the body of a batch. A value that is not a string is stored as its text.
func parseOperations(input io.Reader, emit func(record) error) error {
	var decoder protocol.LineDecoder
	return jsonFormat{
		listNames:    []string{"operations"},
		recordMember: "key",
		checkEnvelope: func(batch object) error {
			for _, m := range batch.members {
				if err := protocol.CheckBatchMember(m.name); err != nil {
					return err
				}
			}
			return checkDumpError(batch)
		},
		convert: func(fields object) (record, error) {
			if !fields.hasMember("key") {
				return record{}, fmt.Errorf(`an operation needs "key", and "operations" must be an array; %s`, fields.describeMembers())
			}
			if isAllDocsRow(fields) {
				return record{}, errors.New(`it is a row of CouchDB, whose "value" is only a revision`)
			}
			operation, err := decoder.DecodeOperation(quoteValue(fields))
			if err == nil && protocol.IsConditional(operation) {
				err = errors.New("an import does not support conditions; use a batch")
			}
			return record{operation: operation, mayRepeat: true}, err
		},
	}.parse(input, emit)
}

// quoteValue returns the text of an operation whose "value" is a string or null.
func quoteValue(fields object) []byte {
	text, delimiter := make([]byte, 0, 2*len(fields.text)), byte('{')
	for _, m := range fields.members {
		// The decoder has checked that both are UTF-8.
		text, _ = jsontext.AppendQuote(append(text, delimiter), m.name)
		if text = append(text, ':'); m.name == "value" && m.value.Kind() != '"' && m.value.Kind() != 'n' {
			text, _ = jsontext.AppendQuote(text, m.value)
		} else {
			text = append(text, m.value...)
		}
		delimiter = ','
	}
	return append(text, '}')
}
