// Package compatibility has the files that earlier releases wrote, and tests that this release reads them. See docs/formats.md.
package compatibility

import "embed"

// Fixtures has the files of format 1, from which the simulator starts fleets.
//
//go:embed testdata/v1
var Fixtures embed.FS
