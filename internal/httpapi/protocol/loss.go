package protocol

// AcknowledgeAttachmentsResponse is the reply to POST /v1/acknowledge-loss?attachments=true.
type AcknowledgeAttachmentsResponse struct {
	AcknowledgedAttachments int `json:"acknowledged_attachments"`
}
