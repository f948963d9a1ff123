//go:build race

package dagkv_test

// timeoutFactor allows for the race detector, under which Pebble records a stack for each read.
const timeoutFactor = 5
