package workload

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// The workloads in this file check that an encoding is not tuned to Orders.

var quotedTime = regexp.MustCompile(`"\d{4}-[^"]{18}Z"`)

// GenerateIndentedOrders is GenerateOrders in another spelling: indented, with members in alphabetical order and times as integers.
func GenerateIndentedOrders(seed uint64, writeCount, initialCount int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for write := range GenerateOrders(seed, writeCount, initialCount) {
			var document any
			if json.Unmarshal(quotedTime.ReplaceAllFunc(write.Value, convertTime), &document) == nil {
				write.Value, _ = json.MarshalIndent(document, "", "  ") // It was just parsed.
			}
			if !yield(write) {
				return
			}
		}
	}
}

func convertTime(quoted []byte) []byte {
	parsed, _ := time.Parse(`"`+time.RFC3339+`"`, string(quoted)) // formatTime wrote it.
	return strconv.AppendInt(nil, parsed.UnixMilli(), 10)
}

// inventory is the stock of one van. It has data as member names, and an array that loses its first elements.
type inventory struct {
	Revision  string         `json:"_rev"`
	Counts    map[string]int `json:"counts"`
	Movements [][3]any       `json:"movements"`
	Remarks   string         `json:"remarks"`
}

// GenerateInventories yields writeCount writes that create keyCount inventories, and then edit uniformly chosen ones.
func GenerateInventories(seed uint64, writeCount, keyCount int) iter.Seq[Write] {
	const initialMovementCount, maxMovementCount, maxRemarkBytes = 20, 8, 400
	return func(yield func(Write) bool) {
		random := rand.New(rand.NewPCG(seed, 4))
		parts, text, inventories := newCatalog(random).parts, newTextModel(random), make([]inventory, keyCount)
		for writeIndex := range writeCount {
			write, movementCount := Write{KeyIndex: writeIndex, UnixMilliseconds: StartUnixMilliseconds + 4*int64(writeIndex)}, initialMovementCount
			if writeIndex >= keyCount {
				write.KeyIndex, write.Overwrite, movementCount = random.IntN(keyCount), true, 1
			} else {
				inventories[writeIndex].Counts = make(map[string]int)
			}
			stock := &inventories[write.KeyIndex]
			for range movementCount {
				sku, change := parts.draw(random).sku, chooseItem(random, -1, -1, 1, 2, 5)
				if stock.Counts[sku] += change; stock.Counts[sku] <= 0 {
					delete(stock.Counts, sku)
				}
				movedAt := time.UnixMilli(write.UnixMilliseconds).In(time.FixedZone("", 3600)).Format("2006-01-02 15:04:05-07:00")
				stock.Movements = append(slices.Delete(stock.Movements, 0, len(stock.Movements)/maxMovementCount), [3]any{movedAt, sku, change})
			}
			if random.IntN(10) == 0 && len(stock.Remarks) < maxRemarkBytes {
				stock.Remarks += text.generateText() + " → \"ok\"\n"
			}
			stock.Revision = fmt.Sprintf("%016x", random.Uint64())
			write.Key, write.AuthorIndex = fmt.Sprintf(KeyPrefix+"vans/%016x", mixBits(uint64(write.KeyIndex))), write.KeyIndex%technicianCount
			write.Value, _ = json.Marshal(stock) // Its types are all valid.
			if !yield(write) {
				return
			}
		}
	}
}
