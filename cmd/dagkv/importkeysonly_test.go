package main

import (
	"io"
	"strings"
	"testing"
)

func TestEtcdDumpWithoutValuesIsRefused(t *testing.T) {
	const start = `{"header":{},"kvs":[{"key":"YQ==","mod_revision":2},`
	for _, test := range []struct {
		input             string
		expectedLineCount int
	}{
		{start + `{"key":"Yg==","mod_revision":3}],"count":2}`, 0},
		{start + `{"key":"Yg==","mod_rev`, 0},
		{start + `{"key":"Yg==","value":"eA=="},{"key":"Yw=="}],"count":3}`, 3},
		{start + `{"key":"Yg==","value":""}],"count":2}`, 2},
	} {
		var lines []byte
		err := documentFormats["etcd"].convertToLines(strings.NewReader(test.input), func(input io.Reader) (err error) {
			lines, err = io.ReadAll(input)
			return err
		})
		isRefused := err != nil && strings.Contains(err.Error(), "--keys-only") && !strings.Contains(err.Error(), "were saved")
		if strings.Count(string(lines), "\n") != test.expectedLineCount || isRefused != (test.expectedLineCount == 0) || err != nil && !isRefused {
			t.Errorf("%s: got %q and the error %v, expected %d lines", test.input, lines, err, test.expectedLineCount)
		}
	}
}
