package mobile

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/statement"
)

const scopeTimeoutMilliseconds = 120_000

var scopedDatasets = []string{"north", "south", "catalogue"}

// scopedCall is a valid call of one method of Node. It returns what it has read, if anything.
type scopedCall struct {
	call func(n *Node) (string, error)
	// isOfDataset says that the call on the opened Node concerns the default dataset, and showsData that it returns "in-NAME".
	isOfDataset, showsData bool
}

func makeReadCall(call func(n *Node) (string, error)) scopedCall {
	return scopedCall{call: call, isOfDataset: true, showsData: true}
}

func makeDatasetCall(call func(n *Node) error) scopedCall {
	return scopedCall{call: func(n *Node) (string, error) { return "", call(n) }, isOfDataset: true}
}

func makeNodeCall(call func(n *Node) error) scopedCall {
	return scopedCall{call: func(n *Node) (string, error) { return "", call(n) }}
}

func getError[T any](_ T, err error) error { return err }

func getFirstRecord(list *RecordList, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return string(mustSucceed(list.Get(0)).Value), nil
}

func getFirstDocument(list *DocumentList, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return string(mustSucceed(list.Get(0)).Value), nil
}

func cancelSubscription(subscription *Subscription, err error) error {
	if err == nil {
		subscription.Cancel()
	}
	return err
}

// callAfterWrite passes a new write to wait. On a Node that refuses the write, it passes one of the dataset north.
func callAfterWrite(n *Node, wait func(*WriteResult) error) error {
	result, err := n.Put("awaited", nil)
	if err != nil {
		result = mustSucceed(mustSucceed(n.GetDataset("north")).Put("awaited", nil))
	}
	return wait(result)
}

// listScopedCalls has every method of Node, so that a new one needs a decision about datasets. path is that of a file.
func listScopedCalls(path string) map[string]scopedCall {
	const timeout = scopeTimeoutMilliseconds
	query := &IndexQuery{Name: "places"}
	return map[string]scopedCall{
		"Get": makeReadCall(func(n *Node) (string, error) {
			record, err := n.Get("orders/1")
			if err != nil {
				return "", err
			}
			return string(record.Value), nil
		}),
		"GetDocument": makeReadCall(func(n *Node) (string, error) {
			document, err := n.GetDocument("orders/1")
			if err != nil {
				return "", err
			}
			return string(document.Value), nil
		}),
		"SaveAttachment": makeReadCall(func(n *Node) (string, error) {
			if err := n.SaveAttachment("photo", path+".saved", timeout); err != nil {
				return "", err
			}
			return string(mustSucceed(os.ReadFile(path + ".saved"))), nil
		}),
		"ListVersions":    makeReadCall(func(n *Node) (string, error) { return getFirstRecord(n.ListVersions("orders/1")) }),
		"ListVersionPage": makeReadCall(func(n *Node) (string, error) { return getFirstRecord(n.ListVersionPage("orders/1", "", 1)) }),
		"ListHistoryPage": makeReadCall(func(n *Node) (string, error) { return getFirstRecord(n.ListHistoryPage("orders/1", "", 1)) }),
		"Scan":            makeReadCall(func(n *Node) (string, error) { return getFirstRecord(n.Scan("orders/", "", 1)) }),
		"ScanRange":       makeReadCall(func(n *Node) (string, error) { return getFirstRecord(n.ScanRange("orders/", "", "", true, 1)) }),
		"ScanDocuments":   makeReadCall(func(n *Node) (string, error) { return getFirstDocument(n.ScanDocuments("orders/", "", 1)) }),
		"ScanDocumentRange": makeReadCall(func(n *Node) (string, error) {
			return getFirstDocument(n.ScanDocumentRange("orders/", "", "", true, 1))
		}),
		"ScanIndex": makeReadCall(func(n *Node) (string, error) { return getFirstDocument(n.ScanIndex(query, 1)) }),

		"ListConflicts": makeDatasetCall(func(n *Node) error { return getError(n.ListConflicts("", "", 1)) }),
		"Put":           makeDatasetCall(func(n *Node) error { return getError(n.Put("other", nil)) }),
		"Delete":        makeDatasetCall(func(n *Node) error { return getError(n.Delete("other")) }),
		"Apply": makeDatasetCall(func(n *Node) error {
			batch := NewBatch()
			batch.Patch("forwarded/1", []byte(`{"status":"completed"}`))
			return getError(n.Apply(batch))
		}),
		"PutAttachment":     makeDatasetCall(func(n *Node) error { return getError(n.PutAttachment("second-photo", path)) }),
		"WaitForAttachment": makeDatasetCall(func(n *Node) error { return n.WaitForAttachment("photo", timeout) }),
		"WaitForPosition": makeDatasetCall(func(n *Node) error {
			return callAfterWrite(n, func(result *WriteResult) error { return n.WaitForPosition(result.Position, timeout) })
		}),
		"WaitForBlock": makeDatasetCall(func(n *Node) error {
			return callAfterWrite(n, func(result *WriteResult) error { return n.WaitForBlock(result.Block, timeout) })
		}),
		"WaitForRelay": makeDatasetCall(func(n *Node) error {
			return callAfterWrite(n, func(result *WriteResult) error { return n.WaitForRelay(result.Block, timeout) })
		}),
		"Watch": makeDatasetCall(func(n *Node) error { return cancelSubscription(n.Watch("absent/", "", make(channelListener, 8))) }),
		"WatchWithProgress": makeDatasetCall(func(n *Node) error {
			return cancelSubscription(n.WatchWithProgress("absent/", "", false, make(channelListener, 8), make(progressRecorder, 8)))
		}),
		"WatchIndex": makeDatasetCall(func(n *Node) error {
			events := make(indexRecorder, 8)
			subscription, err := n.WatchIndex(query, 1, events)
			if err != nil {
				return err
			}
			defer subscription.Cancel()
			if event := <-events; event != "+orders/1" {
				return errors.New(event)
			}
			return nil
		}),
		"GetStatusJSON": makeDatasetCall(func(n *Node) error {
			text, err := n.GetStatusJSON()
			if strings.Contains(text, `"code":"left"`) {
				return errors.New("unknown_dataset: the health is left")
			}
			return err
		}),

		"GetStatus": makeNodeCall(func(n *Node) error {
			if status := n.GetStatus(); !status.IsReady {
				return fmt.Errorf("the status is %+v", status)
			}
			return nil
		}),
		"WatchStatus":      makeNodeCall(func(n *Node) error { return cancelSubscription(n.WatchStatus(make(statusChannel, 8))) }),
		"WaitUntilReady":   makeNodeCall(func(n *Node) error { return n.WaitUntilReady(timeout) }),
		"WaitUntilCurrent": makeNodeCall(func(n *Node) error { return n.WaitUntilCurrent(timeout) }),
		"ForceReady":       makeNodeCall((*Node).ForceReady),
		"AcknowledgeLoss":  makeNodeCall((*Node).AcknowledgeLoss),
		"GetDataset":       makeNodeCall(func(n *Node) error { return getError(n.GetDataset("south")) }),
		"ListDatasets":     makeNodeCall(func(n *Node) error { return getError(n.ListDatasets()) }),
		"WatchDatasets":    makeNodeCall(func(n *Node) error { return cancelSubscription(n.WatchDatasets(make(datasetRecorder, 8))) }),
		"Close":            makeNodeCall(func(n *Node) error { return mustSucceed(n.GetDataset("south")).Close() }),
		"ServeAPI": makeNodeCall(func(n *Node) error {
			server, err := n.ServeAPI(0)
			if err != nil {
				return err
			}
			return server.Close()
		}),
		"CreateToken": makeNodeCall(func(n *Node) error { return getError(n.CreateToken("of-"+n.node.DatasetName(), "read", "north")) }),
		"ListTokens":  makeNodeCall(func(n *Node) error { return getError(n.ListTokens()) }),
		"RevokeToken": makeNodeCall(func(n *Node) error { return n.RevokeToken("of-" + n.node.DatasetName()) }),
		"SetSyncMode": makeNodeCall(func(n *Node) error { return n.SetSyncMode(SyncFull) }),
		"GetSyncMode": makeNodeCall(func(n *Node) error { return n.SetSyncMode(n.GetSyncMode()) }),
		"NotifyNetworkChanged": makeNodeCall(func(n *Node) error {
			n.NotifyNetworkChanged()
			return n.WaitUntilCurrent(timeout)
		}),
		"SetProxyURL":      makeNodeCall(func(n *Node) error { return n.SetProxyURL("") }),
		"SetLocalNetworks": makeNodeCall(func(n *Node) error { return n.SetLocalNetworks(NewLocalNetworks()) }),
	}
}

// openWithoutDefault returns a tablet that writes scopedDatasets, and has no default dataset.
// Each has a document and an attachment with "in-NAME", and a document that was forwarded from the default dataset.
func openWithoutDefault(t *testing.T) *Node {
	t.Helper()
	fleet := identitytest.NewFleet(t)
	relayOptions := dagkv.Options{DataDirectory: t.TempDir(), CredentialsFile: fleet.Enroll(t, "relay", identity.RoleRelay), ListenAddress: "127.0.0.1:0", DisableMDNS: true}
	mustSucceed(0, dagkv.Init(relayOptions.DataDirectory, relayOptions.CredentialsFile))
	relay := mustSucceed(dagkv.Open(relayOptions))
	t.Cleanup(func() { mustSucceed(0, relay.Close()) })
	mustSucceed(relay.Put(t.Context(), "forwarded/1", []byte(`{"status":"open"}`)))
	options := NewOptions(t.TempDir(), fleet.Enroll(t, "tablet", identity.RoleTablet))
	signer, grant := mustSucceed(authority.Open(fleet.Directory)), authority.GrantRequest{Device: "tablet"}
	defer signer.Close()
	for _, name := range append(slices.Clone(scopedDatasets), dagkv.DefaultDataset) {
		descriptor := mustSucceed(signer.SignDescriptor(name, string(mustSucceed(relay.CreateDataset(name))), []statement.Relay{{Name: "relay", Address: relay.Address()}}))
		if mustSucceed(0, relay.AddStatement(descriptor)); name == dagkv.DefaultDataset {
			break
		}
		for progress, err := range relay.Forward(t.Context(), dagkv.ForwardOptions{Prefix: "forwarded/", To: name}) {
			mustSucceed(progress, err)
		}
		dataset := mustSucceed(relay.Dataset(name))
		mustSucceed(dataset.Put(t.Context(), "orders/1", []byte(`{"place":"in-`+name+`"}`)))
		mustSucceed(dataset.PutAttachment(t.Context(), "photo", strings.NewReader("in-"+name)))
		grant.Entries = append(grant.Entries, statement.Entry{Dataset: name, Access: statement.AccessWrite})
	}
	mustSucceed(0, relay.AddStatement(mustSucceed(signer.SignGrants(grant))))
	options.ListenAddress, options.DisableMDNS = "", true
	options.AddPeer(relay.Address())
	mustSucceed(0, options.AddIndex("places:orders/:/place"))
	node := mustSucceed(Open(options))
	t.Cleanup(func() { mustSucceed(0, node.Close()) })
	mustSucceed(0, node.WaitUntilCurrent(scopeTimeoutMilliseconds))
	return node
}

func TestEveryMethodHasItsDatasetScope(t *testing.T) {
	path := filepath.Join(t.TempDir(), "photo")
	mustSucceed(0, os.WriteFile(path, []byte("content"), 0o600))
	calls := listScopedCalls(path)
	var methods []string
	for method := range reflect.TypeFor[*Node]().Methods() {
		methods = append(methods, method.Name)
	}
	if listed := slices.Sorted(maps.Keys(calls)); !slices.Equal(listed, methods) {
		t.Fatalf("listScopedCalls has the methods %q, expected %q", listed, methods)
	}
	opened := openWithoutDefault(t)
	for _, method := range methods {
		scoped := calls[method]
		if _, err := scoped.call(opened); (err != nil) != scoped.isOfDataset || err != nil && !strings.HasPrefix(err.Error(), "unknown_dataset: ") {
			t.Errorf("%s of the opened Node returns %v, and isOfDataset is %t", method, err, scoped.isOfDataset)
		}
		for _, name := range scopedDatasets {
			if text, err := scoped.call(mustSucceed(opened.GetDataset(name))); err != nil || strings.Contains(text, "in-"+name) != scoped.showsData {
				t.Errorf("%s in %s returns %q and %v, and showsData is %t", method, name, text, err, scoped.showsData)
			}
		}
	}
}
