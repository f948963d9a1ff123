package wire

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/norvane/dagkv/internal/block"
)

// maxDescribedElements is how many elements of a list are shown: the first ones and the last.
const maxDescribedElements = 8

// IDNamer returns the text for a block or a digest in a description.
type IDNamer func(block.ID) string

// AbbreviateID is the IDNamer that returns the first three bytes in hexadecimal.
func AbbreviateID(id block.ID) string { return fmt.Sprintf("%x", id[:3]) }

// Describe returns one line with the type of m and its fields that are not zero.
func Describe(m Message, nameID IDNamer) string {
	return strings.TrimSpace(getName(m) + " " + describeFields(m.listFields(), nameID))
}

// DescribeIDs returns a list in the form that Describe uses.
func DescribeIDs(ids []block.ID, nameID IDNamer) string { return describeList(ids, nameID) }

func getName(m Message) string { return reflect.TypeOf(m).Elem().Name() }

func describeFields(fields []field, nameID IDNamer) string {
	var parts []string
	for _, f := range fields {
		if !f.value.isZero() {
			parts = append(parts, f.name+"="+f.value.describe(nameID))
		}
	}
	return strings.Join(parts, " ")
}

func describeList[T any](elements []T, describe func(T) string) string {
	var parts []string
	for i, element := range elements {
		if i < maxDescribedElements-1 || i == len(elements)-1 {
			parts = append(parts, describe(element))
		} else if i == maxDescribedElements-1 {
			parts = append(parts, fmt.Sprintf("(%d more)", len(elements)-maxDescribedElements))
		}
	}
	return "[" + strings.Join(parts, " ") + "]"
}
