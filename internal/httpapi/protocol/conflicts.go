package protocol

import (
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// EncodeDocumentWithConflicts returns the body of GET /v1/documents/{key}?conflicts=true.
func EncodeDocumentWithConflicts(document dagkv.Document) []byte {
	buffer := append(append(append(make([]byte, 0, len(document.Value)+64), `{"value":`...), document.Value...), `,"conflicts":[`...)
	for i, conflict := range document.Conflicts {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendString(append(buffer, `{"path":`...), conflict.Path)
		buffer = append(conflict.Time.UTC().AppendFormat(append(buffer, `,"time":"`...), time.RFC3339Nano), '"')
		switch conflict.Kind {
		case dagkv.ConflictValue:
			buffer = append(append(buffer, `,"value":`...), conflict.Value...)
		case dagkv.ConflictTotal:
			buffer = strconv.AppendInt(append(buffer, `,"total":`...), conflict.Total, 10)
		case dagkv.ConflictRemoved:
			buffer = append(buffer, `,"removed":true`...)
		case dagkv.ConflictTruncated:
			buffer = append(buffer, `,"truncated":true`...)
		}
		if conflict.Version != "" {
			buffer = appendString(append(buffer, `,"version":`...), conflict.Version)
		}
		buffer = append(buffer, '}')
	}
	return append(strconv.AppendInt(append(buffer, `],"writer_count":`...), int64(document.WriterCount), 10), "}\n"...)
}

// AppendVersionsField adds the field "versions" to the result of EncodeDocumentWithConflicts.
func AppendVersionsField(body []byte, versions []dagkv.Version) []byte {
	return append(appendStrings(append(body[:len(body)-len("}\n")], `,"versions":`...), versions), "}\n"...)
}

// DecodeDocumentWithConflicts sets the Value, the Conflicts and the WriterCount of document.
func DecodeDocumentWithConflicts(body []byte, document *dagkv.Document) error {
	var decoded struct {
		Value     jsontext.Value `json:"value"`
		Conflicts []struct {
			Path    string         `json:"path"`
			Time    time.Time      `json:"time"`
			Value   jsontext.Value `json:"value"`
			Total   *int64         `json:"total"`
			Removed bool           `json:"removed"`
			Version dagkv.Version  `json:"version"`
		} `json:"conflicts"`
		WriterCount int `json:"writer_count"`
	}
	if err := json.Unmarshal(body, &decoded, storedValueOptions); err != nil {
		return fmt.Errorf("decode the document: %w", err)
	}
	document.Value, document.WriterCount = decoded.Value, decoded.WriterCount
	for _, item := range decoded.Conflicts {
		conflict := dagkv.Conflict{Path: item.Path, Time: item.Time, Kind: dagkv.ConflictTruncated, Value: item.Value, Version: item.Version}
		switch {
		case item.Value != nil:
			conflict.Kind = dagkv.ConflictValue
		case item.Total != nil:
			conflict.Kind, conflict.Total = dagkv.ConflictTotal, *item.Total
		case item.Removed:
			conflict.Kind = dagkv.ConflictRemoved
		}
		document.Conflicts = append(document.Conflicts, conflict)
	}
	return nil
}
