package mobile

import (
	"testing"

	"github.com/norvane/dagkv"
)

type indexRecorder chan string

func (r indexRecorder) OnDocument(document *Document) { r <- "+" + document.Key }
func (r indexRecorder) OnRemove(key string)           { r <- "-" + key }
func (r indexRecorder) OnCurrent()                    { r <- "current" }
func (r indexRecorder) OnError(message string)        { r <- message }

func TestIndexQueriesAndRanges(t *testing.T) {
	options := newTestOptions(t)
	expectErrorCode(t, options.AddIndex("jobs"), "invalid")
	mustSucceed(0, options.AddIndex("jobs:orders/:/technician"))
	mustSucceed(0, dagkv.Init(options.DataDirectory, options.CredentialsFile))
	node := mustSucceed(Open(options))
	defer node.Close()
	for _, key := range []string{"orders/1", "orders/2"} {
		mustSucceed(node.Put(key, []byte(`{"technician":"ana"}`)))
	}
	if page := mustSucceed(node.ScanRange("", "", "orders/3", true, 1)); !page.HasMore || mustSucceed(page.Get(0)).Key != "orders/2" {
		t.Fatalf("the reverse page is %+v, expected orders/2 and more", page)
	}
	query := NewIndexQuery("jobs", `["ana"]`)
	if page := mustSucceed(node.ScanIndex(query, 1)); !page.HasMore || mustSucceed(page.Get(0)).Key != "orders/1" {
		t.Fatalf("the page is %+v, expected orders/1 and more", page)
	}
	events := make(indexRecorder, 16)
	defer mustSucceed(node.WatchIndex(query, 1, events)).Cancel()
	expectEvents := func(expected ...string) {
		for _, event := range expected {
			if actual := <-events; actual != event {
				t.Fatalf("the event is %q, expected %q", actual, event)
			}
		}
	}
	expectEvents("+orders/1", "current")
	mustSucceed(node.Put("orders/3", []byte(`{"technician":"ana"}`)))
	mustSucceed(node.Put("orders/1", []byte(`{"technician":"ben"}`)))
	expectEvents("+orders/2", "-orders/1", "current")
}
