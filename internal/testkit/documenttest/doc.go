// Package documenttest checks the guarantee of documents from requests and responses alone, and shares no code with internal/document.
// RunHistory drives any Fleet. The tests of this package run it, and a load under faults, on real processes.
package documenttest
