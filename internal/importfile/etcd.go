package importfile

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/norvane/dagkv"
)

const etcdAdvice = `dump the keys with etcdctl get "" --prefix --write-out json`

var errKeysOnly = errors.New(`no record of the result has a "value"; repeat the dump without --keys-only, or add "value": "" to its first record if the values are empty`)

// etcdResult follows the records of one response. etcd omits an empty "value", so only another record
// with a value distinguishes a dump from the output of --keys-only, which would erase every value.
type etcdResult struct{ hasRecord, hasValue bool }

// parseEtcd reads the output of etcdctl get, and of the gateway's /v3/kv/range.
func parseEtcd(input io.Reader, emit func(record) error) error {
	var result etcdResult
	err := jsonFormat{listNames: []string{"kvs"}, recordMember: "key", checkEnvelope: result.checkEnvelope, convert: result.convert}.parse(input, emit)
	if err != nil {
		return err
	}
	return result.checkEnvelope(object{})
}

func (r *etcdResult) checkEnvelope(response object) error {
	switch {
	case response.isTrue("more"):
		return errors.New(`the dump has "more": true, so it lacks keys; repeat it without a limit`)
	case r.hasRecord && !r.hasValue:
		return errKeysOnly
	}
	*r = etcdResult{}
	return checkDumpError(response)
}

func (r *etcdResult) convert(fields object) (record, error) {
	if !fields.hasMember("key") {
		// etcd omits "kvs" and "count" from an empty result, and only "kvs" with --count-only.
		count := strings.Trim(string(fields.getValue("count")), `"`)
		if fields.hasMember("header") && fields.hasOnly("header", "count") && (count == "" || count == "0") {
			return record{}, errNoRecord
		}
		if err := checkDumpError(fields); err != nil {
			return record{}, err
		}
		return record{}, fmt.Errorf(`it has neither "key" nor the array "kvs"; %s; %s`, fields.describeMembers(), etcdAdvice)
	}
	key, keyError := decodeBase64Member(fields, "key")
	value, valueError := decodeBase64Member(fields, "value")
	r.hasRecord, r.hasValue = true, r.hasValue || fields.getValue("value").Kind() == '"'
	return record{operation: dagkv.Operation{Key: string(key), Value: value}}, cmp.Or(keyError, valueError)
}

// decodeBase64Member returns no bytes for a member that is absent or null.
func decodeBase64Member(fields object, name string) ([]byte, error) {
	if value := fields.getValue(name); value == nil || value.Kind() == 'n' {
		return nil, nil
	}
	text, isString := fields.getString(name)
	data, err := base64.StdEncoding.DecodeString(text)
	if !isString || err != nil {
		return nil, fmt.Errorf("%q is %.40s, which is not base64; %s", name, fields.getValue(name), etcdAdvice)
	}
	return data, nil
}
