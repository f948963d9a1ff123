package importfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func TestOperationsKeepEveryDigit(t *testing.T) {
	options := Options{Format: FormatJSON}
	checkOperations(t, options, "\ufeff[\r\n{\"key\": \"a\",\r\n \"value\": {\"serial\": 9007199254740993, \"price\": 1.10}}]\r\n", `a={"serial":9007199254740993,"price":1.10}`)
	checkOperations(t, options, "{\n\"key\": \"a\",\n\"value\": 1e3\n}\n", "a=1e3")
	checkOperations(t, options, `{"comment":"x","operations":[{"key":"a","value":"1"}]} {"operations":null} {"key":"a","delete":true} [{"key":"a","value":"2"}]`, "a=1", "a deleted", "a=2")
	checkOperations(t, options, `{"key":"a","value":"1","operations":[{"key":"b","value":"2"}]}`, "a=1")
}

func TestRefusedOperationsFileYieldsNoOperation(t *testing.T) {
	const first = `{"key":"a","value":"1"}`
	large := strings.Repeat(`{"key":"a","value":"`+strings.Repeat("x", 1<<20)+`"},`, protocol.MaxBatchBodyBytes>>20+1)
	checkRefusals(t, Options{Format: FormatJSON}, map[string]string{
		`{"operations":[` + large + first + `],"dry_run":true}`:    "no dry run",
		`{"if_absent":true,"operations":[` + first + `]}`:          "is a condition",
		`[` + first + `,{"key":"b","value":"2","if_absent":true}]`: "record 2: an import does not support conditions",
		`[` + first + `,{"key":"","value":"2"}]`:                   "record 2: invalid",
		`[` + first + `, 7]`:                                       "record 2: 7 is not a JSON object",
		`[` + first:                                                "incomplete",
		`{"operations":[` + first + `]`:                            "incomplete",
		"[\n" + first + ",\n]\n\n":                                 "line 2: invalid JSON",
		`{"operations":` + first + `}`:                             "must be an array",
		`{"operations":[],"key":"a","value":"1"}`:                  "one record or a list",
		`{"id":"a","key":"a","value":{"rev":"1-a"}}`:               "--format couchdb",
		`[{"id":1}]`: "--key",
		`[{"key":"a","value":"` + strings.Repeat("x", 7<<20) + `"}]`: "record 1: it exceeds",
	})
}

func TestPlainObjectsBecomeDocuments(t *testing.T) {
	options := Options{Format: FormatJSON, KeyTemplate: "o/{id}"}
	expected := []string{`o/9007199254740993={"id":9007199254740993,"price":1.10}`, `o/007={"operations":[1],"id":"\u003007"}`}
	const first, second = `{"id": 9007199254740993, "price": 1.10}`, `{"operations": [1], "id": "\u003007"}`
	checkOperations(t, options, "["+first+",\n"+second+"]", expected...)
	checkOperations(t, Options{Format: FormatJSONLines, KeyTemplate: "o/{id}"}, first+"\n"+second+"\n"+first, append(expected, expected[0])...)
	checkRefusals(t, options, map[string]string{
		"[{\"id\":1},\n{\"ID\":2}]": `line 2: record 2: --key needs the member "id"`,
		`{"data":[{"id":1}]}`:       `its members are ["data"]`,
		`[{"id":null}]`:             "a string or a number",
		`[{"id":1},{"id":"1"}]`:     `record 2: record 1 has the same key "o/1"`,
		`[{"id":1,"a":1,"a":2}]`:    "duplicate",
		"[\n{\"id\":\"\xc5re\"}\n]": "line 2: the text is not UTF-8",
		"id,site\n1,a":              "--format csv",
	})
}

func TestCouchDBDumps(t *testing.T) {
	options := Options{Format: FormatCouchDB}
	const document, tombstone = `{"_id":"a","_rev":"1-a","rows":[9007199254740993]}`, `{"_id":"b","_rev":"2-b","_deleted":true}`
	const row, deletedRow = `{"id":"a","key":"a","value":{"rev":"1-a"},"doc":` + document + `}`, `{"id":"b","key":"b","value":{"rev":"2-b","deleted":true},"doc":null}`
	const change, deletedChange = `{"seq":"1","id":"a","changes":[{"rev":"1-a"}],"doc":` + document + `}`, `{"seq":"2","id":"b","changes":[{"rev":"2-b"}],"deleted":true,"doc":` + tombstone + `}`
	for _, input := range []string{
		`{"total_rows":1,"offset":0,"rows":[` + row + `,` + deletedRow + `]}`,
		`{"offset":0,"rows":[` + row + `],"total_rows":2} {"bookmark":"x","rows":[` + deletedRow + `]}`,
		row + "\n" + deletedRow,
		`{"results":[` + change + `,` + deletedChange + `],"last_seq":"2","pending":0}`,
		change + "\n\n" + deletedChange + "\n" + `{"last_seq":"2","pending":0}`,
		`{"rows":[{"id":"a","key":["north",1],"value":null,"doc":` + document + `}]}` + tombstone,
		`{"new_edits":false,"docs":[` + document + `,` + tombstone + `]}`,
		`{"name":"@cloudant/couchbackup","version":"2.11.9","mode":"full"}` + "\n[" + document + "]\n[" + tombstone + "]\n",
		`{"version":"1.2.6","db_type":"http","db_info":{"doc_count":1}}` + "\n" + `{"docs":[` + document + `,` + tombstone + `]}` + "\n" + `{"seq":2}`,
		document + "\n" + tombstone,
	} {
		checkOperations(t, options, input, "a="+document, "b deleted")
	}
	checkRefusals(t, options, map[string]string{
		`{"rows":[{"id":"a","key":"c","value":{"_id":"c"},"doc":{"_id":"c"}}]}`:                 "linked documents",
		`{"rows":[{"id":"a","key":"c","value":{"_id":"c"},"doc":null}]}`:                        "linked documents",
		`{"rows":[{"id":"a","key":"a","value":{"_id":"c","deleted":true},"doc":null}]}`:         "linked documents",
		`{"rows":[{"id":"a","key":"a","value":{"_rev":"1-a"},"doc":{"_id":"a","_rev":"1-a"}}]}`: "linked documents",
		`{"rows":[{"id":"a","key":"a","value":{"rev":"1"}}]}`:                                   "include_docs=true",
		`{"rows":[{"key":null,"value":7}]}`:                                                     "_all_docs",
		`{"rows":[{"key":"a","error":"not_found"}]}`:                                            `the error "not_found"`,
		`{"results":[{"id":"a","docs":[{"ok":` + document + `}]}]}`:                             "_all_docs",
		`{"rows":[]} {"error":"timeout"} {"rows":[]}`:                                           `the error "timeout"`,
		`{"rows":[],"error":"timeout"}`:                                                         `the error "timeout"`,
		`[` + document + `,{"_id":"a","_rev":"1-b","_deleted":true}]`:                           "record 1 has the same key",
	})
}

func TestMongoDBKeysDoNotDependOnTheExportMode(t *testing.T) {
	expected := []string{
		"00112233-4455-6677-8899-aabbccddeeff", "0102", "7", "9007199254740993", "8.0", "1.5", "2.50", "2024-01-02T00:00:00Z",
		"true", "00112233445566778899aabbccddeeff", "65a1b2c3d4e5f60718293a4b",
	}
	for name, compoundKey := range map[string]string{"mongo.json": `{"a":1,"b":"x"}`, "mongo-array.json": `{"a":1,"b":"x"}`, "mongo-canonical.json": `{"a":{"$numberInt":"1"},"b":"x"}`} {
		operations, _, err := convertText(t, strings.NewReader(readSample(t, name)), Options{Format: FormatMongoDB})
		var keys []string
		for _, operation := range operations {
			key, _, _ := strings.Cut(operation, "=")
			keys = append(keys, key)
		}
		if expected := slices.Insert(slices.Clone(expected), 8, compoundKey); err != nil || !slices.Equal(keys, expected) {
			t.Errorf("%s: got the keys %q and the error %v, expected %q", name, keys, err, expected)
		}
	}
}

func TestMongoDBDocumentsAreStoredAsTheyAre(t *testing.T) {
	options := Options{Format: FormatMongoDB}
	const document, legacy = `{"_id":"a\"b","serial":9007199254740993,"price":1.10}`, `{"_id":{"$binary":"ABEiM0RVZneImaq7zN3u/w==","$type":"04"}}`
	checkOperations(t, options, document+legacy, `a"b=`+document, "00112233-4455-6677-8899-aabbccddeeff="+legacy)
	checkRefusals(t, options, map[string]string{
		`{"_id":{"$oid":"65a1b2c3d4e5f60718293a4b"}} {"_id":"65a1b2c3d4e5f60718293a4b"}`: "record 2: record 1 has the same key",
		`{"_id":"\u0031042"} {"_id":1042}`:                                               "record 2: record 1 has the same key",
		`{"task":"flush"}`:                                                               `no "_id"`,
	})
}

func TestEtcdDumps(t *testing.T) {
	options := Options{Format: FormatEtcd}
	checkOperations(t, options, readSample(t, "etcd.json"), "abcd=1234", "dead=beef", "empty=")
	checkOperations(t, options, readSample(t, "etcd-gateway.json"), "abcd=1234", "empty=")
	checkOperations(t, options, `{"count":2,"header":{"cluster_id":1},"kvs":[{"create_revision":2,"key":"YQ=="},{"key":"Yg==","value":"/w=="}]}`, "a=", "b=\xff")
	checkOperations(t, options, `{"header":{}} {"count":0,"header":{}} {"key":"YQ==","value":""}`, "a=")
	checkRefusals(t, options, map[string]string{
		readSample(t, "etcd-keys.json"):                                    "--keys-only",
		`{"kvs":[{"key":"YQ==","value":"eA=="}]} {"kvs":[{"key":"Yg=="}]}`: "--keys-only",
		`{"key":"YQ=="}`:                 "--keys-only",
		readSample(t, "etcd-watch.json"): "etcdctl get",
		`{"header":{},"deleted":1,"prev_kvs":[{"key":"YQ==","value":"eA=="}]}`: "etcdctl get",
		`{"header":{},"count":5}`: "etcdctl get",
		`{"header":{},"kvs":[{"key":"YQ==","value":"eA=="}],"more":true,"count":9}`: "lacks keys",
		`{"error":"timeout","code":14}`:                                             `the error "timeout"`,
		`{"key":"/w==","value":""}`:                                                 "not UTF-8",
		`{"key":"orders/1!","value":""}`:                                            "not base64",
	})
}
