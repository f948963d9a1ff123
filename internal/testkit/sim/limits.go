package sim

import (
	"reflect"
	"strings"

	"github.com/norvane/dagkv/internal/pack"
)

// The I6 check finds every slice and map of a replica and its store by reflection, so that a new queue needs no hook.

const (
	// A container that lengthLimits does not list must drain to these lengths once the fleet is idle.
	maxIdleElements  = 64
	maxIdleBytes     = 64 << 10
	maxStreamWriters = 1 << 13
	// maxHoleEntries fill the syncer's holeBudgetBytes.
	maxHoleEntries = 4096
	// maxFragmentBytes is 8 KiB of a pack, and the header of its first fragment.
	maxFragmentBytes                             = 9 << 10
	maxTabletCachedPacks                         = 32
	maxValueCacheFiles, maxValueCacheBufferBytes = 48, 64 << 10
	maxSegmentEditBytes                          = 8 << 20
)

// lengthLimits holds at all times. A run of many seeds fails if it never finds one of these fields.
var lengthLimits = map[string]int{
	"dag.Plan.unknownHave":            256,
	"wire.Fetch.Have":                 256,
	"dag.Plan.unknownMissing":         1024,
	"dag.Plan.missingRefs":            1024,
	"wire.Fetch.Missing":              1024,
	"journal.Journal.recent":          4096,
	"journal.Journal.lastRead":        4096,
	"frontier.Local.Spans":            4096,
	"store.View.localSpans":           4096,
	"transfer.packLRU.entries":        2048,
	"store.Replication.Unreplicated":  4096,
	"wire.Query.Refs":                 1024,
	"pack.dotEncoder.lastSequences":   maxStreamWriters,
	"pack.dotDecoder.lastDots":        maxStreamWriters,
	"syncer.pacer.boundaries":         1024,
	"mergelog.Writer.copyBuffer":      1 << 20,
	"mergelog.Writer.buffer":          1 << 20,
	"frontier.History.Holes":          maxHoleEntries,
	"frontier.Frontier.holeHeads":     maxHoleEntries,
	"frontier.Fill.Missing":           1 << 16,
	"syncer.fillSession.refused":      1 << 16,
	"syncer.servedFill.refused":       4096,
	"layer.Library.stored":            4096,
	"layer.Library.mergedCuts":        4096,
	"layer.Library.declined":          4096,
	"layer.Catalog.Starts":            2048,
	"transfer.segmentSet.files":       1024,
	"transfer.control.echo":           1024,
	"transfer.sentCompactPacks.packs": 4096,
	"delta.model.columnIndexes":       512,
	"delta.model.shapeIndexes":        2048,
}

type limitChecker struct {
	node    *node
	isIdle  bool
	visited map[uintptr]bool
	// path has the fields that lead to the visited value.
	path []string
}

// checkLimits checks I6 on every running node.
func (w *world) checkLimits(isIdle bool) {
	for _, n := range w.nodes {
		if n.process != nil {
			checker := limitChecker{node: n, isIdle: isIdle, visited: make(map[uintptr]bool)}
			checker.visitValue(reflect.ValueOf(n.process.replica), "")
		}
	}
}

func (c *limitChecker) checkSize(name string, size, limit int) {
	if size > limit {
		c.node.world.failf("I6: %s of %s has size %d, limit %d, at %s", name, c.node.name, size, limit, strings.Join(c.path, "."))
	}
}

// visitValue checks value, which is in the field name, and all that it refers to.
func (c *limitChecker) visitValue(value reflect.Value, name string) {
	switch value.Kind() {
	case reflect.Pointer:
		if !c.visited[value.Pointer()] {
			c.visited[value.Pointer()] = true
			c.visitValue(value.Elem(), name)
		}
	case reflect.Struct:
		c.visitStruct(value, name)
	case reflect.Map:
		c.checkLength(value, name)
	case reflect.Slice:
		c.checkLength(value, name)
		if kind := value.Type().Elem().Kind(); kind == reflect.Pointer || kind == reflect.Struct {
			for i := range value.Len() {
				c.visitValue(value.Index(i), name)
			}
		}
	default:
	}
}

func (c *limitChecker) checkLength(container reflect.Value, name string) {
	limit, isListed := lengthLimits[name]
	switch {
	case isListed:
		c.node.world.counts[name] = 1
	case !c.isIdle:
		return
	case container.Type().Elem().Kind() == reflect.Uint8:
		limit = maxIdleBytes
	default:
		limit = maxIdleElements + c.node.world.siblingCount // A set of heads follows the width of the DAG.
	}
	c.checkSize(name, container.Len(), limit)
}

func (c *limitChecker) visitStruct(value reflect.Value, name string) {
	options, structType := &c.node.storeOptions, value.Type()
	switch typeName := structType.String(); {
	case typeName == "state.Memtable":
		// Small commits may overfill it by a quarter, and the last commit is a pack of any size.
		c.checkSize(typeName, int(value.FieldByName("hashes").FieldByName("length").Int()), options.MemtableEntries*5/4+pack.MaxBlocks)
	case typeName == "block.WriterIndex":
		// A stream's table. That of a memtable is limited with the memtable.
		c.checkSize(typeName, value.FieldByName("writers").Len(), maxStreamWriters)
	case typeName == "state.Pin":
		c.checkPinnedContext(value.FieldByName("recentContext"))
		c.visitValue(value.FieldByName("tables"), name)
	case typeName == "state.valueRun":
		c.checkSize(typeName, value.FieldByName("data").Len(), options.ValueRunBytes+pack.MaxRawBytes)
	case typeName == "transfer.packLRU" && !c.node.isRelay:
		c.checkSize(typeName, value.FieldByName("entries").Elem().FieldByName("items").Len(), maxTabletCachedPacks)
	case typeName == "mergelog.packCache":
		// One pack stays, whatever its size.
		if value.FieldByName("entries").Elem().FieldByName("items").Len() > 1 {
			c.checkSize(typeName, int(value.FieldByName("size").Int()), options.CacheBytes)
		}
	case typeName == "transfer.segment":
		// The last block may have edits of the size of a compact pack.
		c.checkSize(typeName, int(value.FieldByName("editBytes").Int()), maxSegmentEditBytes+2*pack.MaxCompactRawBytes)
		c.checkSize(typeName, max(value.FieldByName("edits").Len(), value.FieldByName("packs").Len()), segmentBlocks)
	case typeName == "transfer.dictionaryTrainer":
		c.checkSize(typeName, int(value.FieldByName("sampleBytes").Int()), dictionaryEditBytes)
	case typeName == "state.liveSet":
		c.checkSize(typeName, value.FieldByName("bits").Len(), options.ValueRunBytes/24)
	case typeName == "valuecache.Cache":
		if table := value.FieldByName("table"); !table.IsNil() {
			c.checkSize(typeName, table.Elem().FieldByName("slots").Len(), options.ValueRunBytes/24)
		}
		c.checkSize(typeName, value.FieldByName("files").Len(), maxValueCacheFiles)
		c.checkSize(typeName, value.FieldByName("writer").FieldByName("records").Len(), maxValueCacheBufferBytes)
	case typeName == "pack.window":
		c.checkSize(typeName, value.FieldByName("links").Len(), getWindowLimit(value, !c.node.isRelay))
	case typeName == "pack.windowIndex":
		for _, field := range []string{"fingerprints", "newest", "older"} {
			c.checkSize(typeName, value.FieldByName(field).Len(), getWindowLimit(value, c.node.isRelay))
		}
	case typeName == "pack.ReferenceIndex":
		c.checkSize(typeName, max(value.FieldByName("newer").Len(), value.FieldByName("older").Len()), pack.MaxIndexedBlocks)
	case typeName == "pack.DictionarySet":
		c.checkSize(typeName, value.FieldByName("held").Len(), pack.MaxHeldDictionaries)
	case typeName == "pack.Dictionary", typeName == "pack.Compact":
		// A dictionary has a fixed size, and a compact pack is smaller than the pack.
	case strings.HasPrefix(typeName, "simplelru.LRU"):
		c.checkLength(value.FieldByName("items"), name)
	case typeName == "pack.Pack", typeName == "snapshot.Request", typeName == "mergelog.Pack", typeName == "index.DB", !strings.Contains(structType.PkgPath(), "/dagkv/"):
		// The decoder limits a pack and a request, and Pebble has its own goroutines.
	default:
		for i := range structType.NumField() {
			c.path = append(c.path, structType.Field(i).Name)
			c.visitValue(value.Field(i), typeName+"."+structType.Field(i).Name)
			c.path = c.path[:len(c.path)-1]
		}
	}
}

// getWindowLimit takes one end of a stream. Only a relay's stream to a tablet may have the long window.
func getWindowLimit(window reflect.Value, mayBeLong bool) int {
	if mayBeLong && window.FieldByName("size").Int() != 0 {
		return 32_768
	}
	return 2048
}

// checkPinnedContext checks the context entries of two memtables. The last commit of each is a pack.
func (c *limitChecker) checkPinnedContext(entries reflect.Value) {
	c.checkSize("state.Pin", entries.Len(), 2*(c.node.storeOptions.MemtableEntries*5/4+pack.MaxBlocks))
}

// checkWindow runs after each send. The last fragment may end past the window, and a window may shrink below what is in flight.
func (e *endpoint) checkWindow() {
	flow := reflect.ValueOf(e.session).Elem().FieldByName("sender").Elem().FieldByName("flow")
	sentBytes, previous := flow.FieldByName("sent").Uint(), e.packBytes
	if e.packBytes = sentBytes; sentBytes > previous {
		checker := limitChecker{node: e.process.node}
		checker.checkSize("the data in flight", int(sentBytes-flow.FieldByName("acked").Uint()), int(flow.FieldByName("window").Uint())+maxFragmentBytes)
	}
}
