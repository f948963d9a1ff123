package mobile

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/statement"
)

type datasetRecorder chan string

func (r datasetRecorder) OnDatasets(list *DatasetList) {
	var texts []string
	for index := range list.Size() {
		dataset := mustSucceed(list.Get(index))
		texts = append(texts, dataset.Name+":"+dataset.Access)
	}
	r <- strings.Join(texts, " ")
}

func TestAppFollowsItsGrant(t *testing.T) {
	const timeout = 2 * time.Minute
	fleet := identitytest.NewFleet(t)
	relayOptions := dagkv.Options{DataDirectory: t.TempDir(), CredentialsFile: fleet.Enroll(t, "relay", identity.RoleRelay), ListenAddress: "127.0.0.1:0", DisableMDNS: true}
	mustSucceed(0, dagkv.Init(relayOptions.DataDirectory, relayOptions.CredentialsFile))
	relay := mustSucceed(dagkv.Open(relayOptions))
	defer relay.Close()
	options := NewOptions(t.TempDir(), fleet.Enroll(t, "tablet", identity.RoleTablet))
	options.ListenAddress, options.DisableMDNS = "", true
	options.AddPeer(relay.Address())
	node := mustSucceed(Open(options))
	defer node.Close()
	lists := make(datasetRecorder, 64)
	mustSucceed(node.WatchDatasets(lists))
	_, err := node.GetDataset("north")
	expectErrorCode(t, err, "unknown_dataset")

	signer := mustSucceed(authority.Open(fleet.Directory))
	defer signer.Close()
	for _, name := range []string{"north", "catalogue", dagkv.DefaultDataset} {
		descriptor := mustSucceed(signer.SignDescriptor(name, string(mustSucceed(relay.CreateDataset(name))), []statement.Relay{{Name: "relay", Address: relay.Address()}}))
		mustSucceed(0, relay.AddStatement(descriptor))
	}
	mustSucceed(0, relay.AddStatement(mustSucceed(signer.SignGrants(authority.GrantRequest{Device: "tablet", Entries: []statement.Entry{
		{Dataset: "north", Access: statement.AccessWrite}, {Dataset: "catalogue", Access: statement.AccessRead},
	}}))))
	for list := ""; list != "north:write catalogue:read"; {
		select {
		case list = <-lists:
		case <-time.After(timeout):
			t.Fatalf("the last list is %q", list)
		}
	}
	mustSucceed(0, errors.Join(node.WaitUntilReady(timeout.Milliseconds()), node.WaitUntilCurrent(timeout.Milliseconds())))
	_, err = mustSucceed(node.GetDataset("catalogue")).Put("valve", nil)
	expectErrorCode(t, err, "forbidden")
	_, err = node.Get("order")
	expectErrorCode(t, err, "unknown_dataset")

	// The opened Node reports an unsent write of any dataset, and closing another Node closes no dataset.
	mustSucceed(0, errors.Join(mustSucceed(node.GetDataset("north")).Close(), node.SetSyncMode(SyncOff)))
	mustSucceed(mustSucceed(node.GetDataset("north")).Put("order", nil))
	if status := node.GetStatus(); !status.IsReady || status.UnreplicatedBlocks != 1 || status.UnconfirmedBlocks != 1 {
		t.Errorf("the status is %+v, expected a ready node with one unsent write", status)
	}
	expectErrorCode(t, node.WaitUntilCurrent(10), "timeout")
}
