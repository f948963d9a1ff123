package mobile

import "testing"

func TestSyncModeAndLocalNetworks(t *testing.T) {
	node := openNode(t, true)
	expectErrorCode(t, node.SetSyncMode("paused"), "invalid")
	if err := node.SetSyncMode(SyncUploadOnly); err != nil || node.GetSyncMode() != SyncUploadOnly {
		t.Errorf("SetSyncMode returned %v, and the mode is %q", err, node.GetSyncMode())
	}
	networks := NewLocalNetworks()
	expectErrorCode(t, networks.Add(1, "192.0.2.1"), "invalid")
	mustSucceed(0, networks.Add(1, "192.0.2.1/24"))
	mustSucceed(0, node.SetLocalNetworks(networks))
	mustSucceed(0, networks.Add(0, "192.0.2.1/24"))
	expectErrorCode(t, node.SetLocalNetworks(networks), "invalid")
	mustSucceed(0, node.SetLocalNetworks(nil))
}
