package pack

import "github.com/norvane/dagkv/internal/codec"

// AppendCompressed appends raw as a section, for other formats that hold keys and values.
func AppendCompressed(buffer, raw []byte) []byte { return appendSection(buffer, raw) }

// ReadCompressed reads what AppendCompressed wrote. Errors are recorded in reader.
func ReadCompressed(reader *codec.Reader, maxRawSize int) []byte {
	raw, err := readSection(reader, maxRawSize).decompress()
	if err != nil {
		reader.Failf("%v", err)
	}
	return raw
}
