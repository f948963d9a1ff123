package mobile

import (
	"errors"
	"testing"
	"time"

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

func (r indexRecorder) OnChange(record *Record, _ string) { r <- record.Key }

func TestCloseOfADatasetEndsItsWatches(t *testing.T) {
	options := newTestOptions(t)
	mustSucceed(0, errors.Join(options.AddIndex("jobs:orders/:/technician"), dagkv.Init(options.DataDirectory, options.CredentialsFile)))
	node := mustSucceed(Open(options))
	defer node.Close()
	dataset, indexEvents, keyEvents := mustSucceed(node.GetDataset(dagkv.DefaultDataset)), make(indexRecorder, 16), make(indexRecorder, 16)
	mustSucceed(dataset.WatchIndex(NewIndexQuery("jobs", ""), 0, indexEvents))
	mustSucceed(dataset.Watch("", "", keyEvents))
	<-indexEvents
	mustSucceed(0, dataset.Close())
	for _, events := range []indexRecorder{indexEvents, keyEvents} {
		select {
		case event := <-events:
			expectErrorCode(t, errors.New(event), "closed")
		case <-time.After(time.Minute):
			t.Fatal("the subscription goes on")
		}
	}
	mustSucceed(node.Put("orders/1", []byte("{}")))
}
