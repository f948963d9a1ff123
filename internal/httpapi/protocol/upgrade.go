package protocol

// FinishUpgradeResponse is the reply to POST /v1/finish-upgrade.
type FinishUpgradeResponse struct {
	// Peers are those whose state the node will merge.
	Peers []string `json:"peers"`
}
