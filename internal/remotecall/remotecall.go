// Package remotecall marks the context of a call whose caller is in another process. Such a context may stay
// active long after the caller has timed out: a proxy or the unsent part of a request can hide the close of a connection.
package remotecall

import "context"

type markKey struct{}

// MarkContext returns a child of ctx for which IsMarked is true.
func MarkContext(ctx context.Context) context.Context { return context.WithValue(ctx, markKey{}, true) }

// IsMarked reports whether ctx descends from a result of MarkContext.
func IsMarked(ctx context.Context) bool { return ctx.Value(markKey{}) != nil }
