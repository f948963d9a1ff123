package importfile

import (
	"bytes"
	"fmt"
	"io"

	"github.com/norvane/dagkv"
)

const couchDBAdvice = "dump the database with GET /DATABASE/_all_docs?include_docs=true"

// parseCouchDB reads the rows of _all_docs and _changes, and the documents of _find, _bulk_docs, couchbackup and pouchdb-dump.
func parseCouchDB(input io.Reader, emit func(record) error) error {
	return jsonFormat{listNames: []string{"rows", "results", "docs"}, recordMember: "_id", checkEnvelope: checkDumpError, convert: convertCouchDBObject}.parse(input, emit)
}

func convertCouchDBObject(fields object) (record, error) {
	if id, isDocument := fields.getString("_id"); isDocument {
		// A backup has each conflicting revision of a document, in no order, so a repeat is refused.
		return record{operation: makeCouchDBOperation(id, fields)}, nil
	}
	if err := checkDumpError(fields); err != nil {
		return record{}, fmt.Errorf("%w; %s", err, couchDBAdvice)
	}
	if id, isRow := fields.getString("id"); isRow {
		operation, err := convertCouchDBRow(id, fields)
		return record{operation: operation, mayRepeat: true}, err
	}
	if isCouchDBMetadata(fields) {
		return record{}, errNoRecord
	}
	return record{}, fmt.Errorf(`it is neither a row with "id" nor a document with "_id"; %s; %s`, fields.describeMembers(), couchDBAdvice)
}

// isCouchDBMetadata recognizes the end of a continuous feed, and the headers and checkpoints of pouchdb-dump and couchbackup.
func isCouchDBMetadata(fields object) bool {
	name, _ := fields.getString("name")
	return len(fields.members) > 0 && fields.hasOnly("last_seq", "pending", "seq") || fields.hasMember("db_info") || name == "@cloudant/couchbackup"
}

func isAllDocsRow(row object) bool {
	if !row.hasMember("id") || !bytes.Equal(row.getValue("id"), row.getValue("key")) {
		return false
	}
	value := row.getObject("value")
	return value.hasMember("rev") && value.hasOnly("rev", "deleted")
}

// convertCouchDBRow deletes only where the row says so. In a view, "doc" is the document or revision that the row's value names, or null.
func convertCouchDBRow(id string, row object) (dagkv.Operation, error) {
	document, value := row.getObject("doc"), row.getObject("value")
	documentID, hasID := document.getString("_id")
	switch {
	case row.isTrue("deleted") && !row.hasMember("key") || value.isTrue("deleted") && isAllDocsRow(row):
		return dagkv.Operation{Key: id, Delete: true}, nil
	case document.text == nil:
		return dagkv.Operation{}, fmt.Errorf(`the row %.80q has no "doc"; %s`, id, couchDBAdvice)
	case document.text.Kind() != '{' || hasID && documentID != id || value.hasMember("_rev") && !bytes.Equal(value.text, document.text):
		return dagkv.Operation{}, fmt.Errorf(`"doc" of the row %.80q may not be its current document, as in a view with linked documents; %s`, id, couchDBAdvice)
	}
	return makeCouchDBOperation(id, document), nil
}

func makeCouchDBOperation(id string, document object) dagkv.Operation {
	if document.isTrue("_deleted") {
		return dagkv.Operation{Key: id, Delete: true}
	}
	return dagkv.Operation{Key: id, Value: document.text}
}
