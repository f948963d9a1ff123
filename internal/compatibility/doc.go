// Package compatibility has only tests: this release must read the files that
// earlier releases wrote. See docs/formats.md.
package compatibility
