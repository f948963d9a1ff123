package workload

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestEditedOrdersAreEqualInAllGenerators(t *testing.T) {
	first, second := NewGenerator(1, 100), NewGenerator(2, 100)
	first.EditOrders(0)
	second.EditOrders(1)
	for keyIndex := range 100 {
		created, edited := first.GenerateValue(keyIndex), first.GenerateValue(keyIndex)
		details := created[bytes.Index(created, []byte(`"due_at"`)):bytes.Index(created, []byte(`"assignment"`))]
		if !json.Valid(edited) || bytes.Equal(created, edited) || !bytes.Contains(edited, details) {
			t.Fatalf("%s is not an edit of %s", edited, created)
		}
		if other := second.GenerateValue(keyIndex); !bytes.Equal(other, edited) {
			t.Fatalf("revision 1 is %s in one generator and %s in another", edited, other)
		}
	}
}
