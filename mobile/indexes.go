package mobile

import (
	"context"
	"fmt"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// AddIndex declares an index as NAME:PREFIX:POINTER[,POINTER]..., such as "jobs:orders/:/technician,/day". See dagkv.Index.
func (o *Options) AddIndex(declaration string) error {
	index, err := protocol.ParseIndex(declaration)
	if err == nil {
		o.indexes = append(o.indexes, index)
	}
	return prefixErrorCode(err)
}

// IndexQuery selects documents of an index. Its texts are JSON, and an empty one is absent. See dagkv.IndexOptions.
type IndexQuery struct {
	Name string
	// Equal is an array that fixes the leading members in turn.
	Equal string
	// From and To are inclusive bounds of the next member.
	From, To string
	// StartAfter is an array of the last document's members that Equal does not fix, and then its key.
	StartAfter string
}

// NewIndexQuery returns a query of the index name. equal is a JSON array such as ["ana"], or empty.
func NewIndexQuery(name, equal string) *IndexQuery { return &IndexQuery{Name: name, Equal: equal} }

func (q *IndexQuery) parse(limit int) (dagkv.IndexOptions, error) {
	if q == nil {
		return dagkv.IndexOptions{}, prefixErrorCode(fmt.Errorf("%w: query is null", dagkv.ErrInvalid))
	}
	options, err := protocol.IndexQuery{From: q.From, To: q.To, StartAfter: q.StartAfter, Limit: limit}.Parse()
	if err == nil && q.Equal != "" {
		options.Equal, err = protocol.ParseValues("equal", q.Equal)
	}
	return options, prefixErrorCode(err)
}

// ScanIndex returns one page of the documents that query selects, in the order of the index. A limit of 0 selects MaxPageRecords.
func (n *Node) ScanIndex(query *IndexQuery, limit int) (*DocumentList, error) {
	options, err := query.parse(0)
	if err != nil {
		return nil, err
	}
	return collectDocuments(n.node.ScanIndex(context.Background(), query.Name, options), limit)
}

// IndexListener receives the events of one live query, in order, on a background thread.
type IndexListener interface {
	// OnDocument reports a document that has entered or changed in the result.
	OnDocument(document *Document)
	// OnRemove reports a key that has left the result.
	OnRemove(key string)
	// OnCurrent says that the calls so far amount to the result of one state. Redraw the list here.
	OnCurrent()
	// OnError reports why the subscription ended, unless it was canceled.
	OnError(message string)
}

// WatchIndex reports the first limit documents that query selects, or all if that is 0, and then each change of that result.
func (n *Node) WatchIndex(query *IndexQuery, limit int, listener IndexListener) (*Subscription, error) {
	options, err := query.parse(limit)
	if err != nil {
		return nil, err
	}
	if listener == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: listener is null", dagkv.ErrInvalid))
	}
	ctx, cancel := n.newWatchContext()
	events := n.node.WatchIndex(ctx, query.Name, options)
	go func() {
		defer cancel()
		for event, err := range events {
			switch {
			case reportWatchEnd(ctx, err, listener.OnError):
				return
			case event.Current:
				listener.OnCurrent()
			case event.Removed:
				listener.OnRemove(event.Key)
			default:
				listener.OnDocument(convertDocument(event.Document))
			}
		}
	}()
	return &Subscription{cancel: cancel}, nil
}
