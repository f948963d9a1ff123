// Package documenttest has only tests. They patch documents on real processes under faults, and check the
// record of requests and responses against a model that shares no code with internal/document.
package documenttest
