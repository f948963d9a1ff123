package mobile

import "testing"

func TestPatchAndReadDocuments(t *testing.T) {
	node := openNode(t, true)
	absent := mustSucceed(node.GetDocument("a"))
	batch, patch := NewBatch(), []byte(`{"status":"completed"}`)
	batch.PatchIfUnchanged(absent, patch)
	batch.Patch("b", patch)
	batch.SetRank("a", "status", 5)
	clear(patch)
	mustSucceed(node.Apply(batch))
	page := mustSucceed(node.ScanDocuments("", "", 1))
	document := mustSucceed(page.Get(0))
	if absent.Exists || !document.Exists || string(document.Value) != `{"status":"completed"}` || page.Size() != 1 || !page.HasMore {
		t.Fatalf("got %+v before the patch, and %+v in the page %+v", absent, document, page)
	}
	batch = NewBatch()
	batch.PatchIfUnchanged(document, []byte(`{"priority":1}`))
	mustSucceed(node.Apply(batch))
	for _, test := range []struct {
		code  string
		build func(*Batch)
	}{
		{"condition_failed", func(b *Batch) { b.Patch("a", []byte(`{"status":"on site"}`)) }},
		{"condition_failed", func(b *Batch) { b.PatchIfUnchanged(document, []byte(`{}`)) }},
		{"condition_failed", func(b *Batch) { b.PatchIfUnchanged(absent, []byte(`{}`)) }},
		{"invalid", func(b *Batch) { b.PatchIfUnchanged(nil, []byte(`{}`)) }},
		{"invalid", func(b *Batch) { b.Patch("a", nil) }},
		{"invalid", func(b *Batch) { b.SetRank("b", "status", 1); b.Patch("b", []byte(`{"status":1}`)) }},
		{"invalid", func(b *Batch) { b.Patch("b", []byte(`{"status":1}`)); b.SetRank("b", "status", -1) }},
	} {
		batch := NewBatch()
		test.build(batch)
		_, err := node.Apply(batch)
		expectErrorCode(t, err, test.code)
	}
}

func TestConditionOnKeyWithoutVersionsRefusesATombstone(t *testing.T) {
	node := openNode(t, true)
	put, patch := NewBatch(), NewBatch()
	put.PutIfVersions("a", nil, mustSucceed(node.ListVersions("a")))
	patch.PatchIfUnchanged(mustSucceed(node.GetDocument("a")), []byte(`{}`))
	mustSucceed(node.Delete("a"))
	for _, batch := range []*Batch{put, patch} {
		_, err := node.Apply(batch)
		expectErrorCode(t, err, "condition_failed")
	}
}

func TestCountersReplacementsAndConflicts(t *testing.T) {
	node := openNode(t, true)
	mustSucceed(node.Put("a", []byte(`{"slot":{"day":1,"hour":9},"note":"dispatcher"}`)))
	batch := NewBatch()
	batch.Patch("a", []byte(`{"slot":{"day":2}}`))
	batch.Replace("a", "/slot")
	batch.Add("a", "/minutes", 45)
	batch.Add("stock", "/valves", -2)
	mustSucceed(node.Apply(batch))
	batch = NewBatch()
	batch.PatchChanged("a", []byte(`{"note":"loaded","minutes":0}`), []byte(`{"note":"technician","minutes":0}`))
	mustSucceed(node.Apply(batch))
	document := mustSucceed(node.GetDocument("a"))
	conflict := mustSucceed(document.GetConflict(0))
	if string(document.Value) != `{"slot":{"day":2},"note":"technician","minutes":45}` || conflict.Path != "/note" || string(conflict.Value) != `"dispatcher"` {
		t.Errorf("got %s with the conflict %s=%s", document.Value, conflict.Path, conflict.Value)
	}
	if stock := mustSucceed(node.Get("stock")); string(stock.Value) != `{"valves":-2}` {
		t.Errorf("the stock is %s", stock.Value)
	}
	_, err := document.GetConflict(document.ListedConflictCount)
	expectErrorCode(t, err, "invalid")
}
