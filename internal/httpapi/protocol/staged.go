package protocol

// DropStagedResponse is the reply to DELETE /v1/staged.
type DropStagedResponse struct {
	DroppedBlocks uint64 `json:"dropped_blocks"`
}
