//go:build !race

package dagkv_test

const timeoutFactor = 1
