package document

import "testing"

func TestUnpatchedLeavesIdentifyTheOrigin(t *testing.T) {
	const origin = `{"serial":"a","count":1,"site":{"name":"x","zip":"1"},"parts":{"old":1},"empty":{},"gone":null}`
	var d Document
	requireNoError(t, d.Parse([]byte(origin), 1))
	for i, options := range []PatchOptions{
		{Object: []byte(`{"checked":true,"gone":null}`)},
		{Object: []byte(`{"site":{"zip":"2","floor":3},"empty":{"a":1}}`)},
		{Add: map[string]int64{"/count": 2, "/new": 1}},
		{Object: []byte(`{"parts":5}`)},
		{Object: []byte(`{"parts":{"new":1}}`), Replace: []string{"/parts"}},
	} {
		patch, err := ParsePatch(options)
		requireNoError(t, err)
		_, err = d.Apply(patch, d.NextDot(Dot{}, int64(10+i)), false)
		requireNoError(t, err)
		stored, err := d.EncodeStored(MaxMergedBytes)
		requireNoError(t, err)
		requireNoError(t, d.Parse(stored, 1))
		for value, expected := range map[string]bool{
			origin: true,
			`{"serial":"b","count":1,"site":{"name":"x","zip":"1"},"parts":{"old":1},"empty":{},"gone":null}`:          false,
			`{"serial":"a","count":2,"site":{"name":"x","zip":"1"},"parts":{"old":1},"empty":{},"gone":null}`:          false,
			`{"serial":"a","count":1,"site":{"name":"y","zip":"1"},"parts":{"old":1},"empty":{},"gone":null}`:          false,
			`{"serial":"a","count":1,"site":{"name":"x","zip":"1","more":1},"parts":{"old":1},"empty":{},"gone":null}`: false,
			`{"serial":"a","count":1,"site":{"name":"x","zip":"1"},"parts":{"old":1},"empty":{},"gone":null,"more":1}`: false,
			`{"count":1,"site":{"name":"x","zip":"1"},"parts":{"old":1},"empty":{},"gone":null}`:                       false,
		} {
			if actual := d.HasUnpatchedLeavesOf([]byte(value)); actual != expected {
				t.Errorf("after patch %d, HasUnpatchedLeavesOf(%s) is %t", i, value, actual)
			}
		}
	}
}
