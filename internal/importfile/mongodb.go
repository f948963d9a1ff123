package importfile

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/norvane/dagkv"
)

const uuidBytes = 16

// parseMongoDB reads the Extended JSON of mongoexport, relaxed or canonical, and stores each document as it is.
func parseMongoDB(input io.Reader, emit func(record) error) error {
	return jsonFormat{convert: func(document object) (record, error) {
		if id := document.getValue("_id"); id == nil || id.Kind() == 'n' {
			return record{}, fmt.Errorf(`the document has no "_id"; %s`, document.describeMembers())
		}
		return record{operation: dagkv.Operation{Key: formatMongoDBID(document), Value: document.text}}, nil
	}}.parse(input, emit)
}

// formatMongoDBID returns the usual text of a document's ID, or else its JSON. The spool refuses two IDs with one text.
func formatMongoDBID(document object) string {
	if text, isString := document.getString("_id"); isString {
		return text
	}
	id := document.getObject("_id")
	for _, name := range []string{"$oid", "$uuid", "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal", "$date"} {
		if text, isString := id.getString(name); isString {
			return text
		}
	}
	if text, isDate := id.getObject("$date").getString("$numberLong"); isDate {
		if milliseconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			return time.UnixMilli(milliseconds).UTC().Format("2006-01-02T15:04:05.999Z") // The layout of relaxed Extended JSON.
		}
	}
	encoded, isBinary := id.getObject("$binary").getString("base64")
	subtype, _ := id.getObject("$binary").getString("subType")
	if !isBinary { // Extended JSON v1, up to MongoDB 4.0.
		encoded, isBinary = id.getString("$binary")
		subtype, _ = id.getString("$type")
	}
	data, err := base64.StdEncoding.DecodeString(encoded)
	switch {
	case !isBinary || err != nil:
		return string(id.text)
	case (subtype == "04" || subtype == "4") && len(data) == uuidBytes:
		return fmt.Sprintf("%x-%x-%x-%x-%x", data[:4], data[4:6], data[6:8], data[8:10], data[10:])
	}
	// The byte order of a UUID of subtype 3 depends on the driver that wrote it.
	return hex.EncodeToString(data)
}
