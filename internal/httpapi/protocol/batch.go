package protocol

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/norvane/dagkv"
)

// maxBatchVersions bounds the memory of the if_versions of one batch.
const maxBatchVersions = 10 * dagkv.MaxBatchOperations

// maxBatchRanks bounds the memory of the ranks, additions and replacements of one batch.
const maxBatchRanks = 10 * dagkv.MaxBatchOperations

var dryRunPattern = regexp.MustCompile(`^(?i)dry[-_]?run$`)

// EncodeBatch returns the body of POST /v1/batch.
func EncodeBatch(operations []dagkv.Operation) ([]byte, error) {
	body := []byte(`{"operations":[`)
	for i, operation := range operations {
		if err := dagkv.ValidateOperation(operation); err != nil {
			return nil, fmt.Errorf("operations[%d]: %w", i, err)
		}
		if i > 0 {
			body = append(body, ',')
		}
		body = AppendOperation(body, operation)
	}
	return append(body, "]}"...), nil
}

// DecodeBatch reads the body of POST /v1/batch. It stops at the first
// operation past a limit, and buffers the JSON of one operation at a time.
func DecodeBatch(body io.Reader) ([]dagkv.Operation, error) {
	batch := &batchDecoder{body: body}
	batch.decoder = jsontext.NewDecoder(batch)
	err := batch.decodeBody()
	if err == nil {
		return batch.operations, nil
	}
	if apiError, ok := errors.AsType[*Error](err); ok {
		return nil, apiError
	}
	return nil, Errorf(dagkv.ErrInvalid, `%s; expected {"operations": [...]}`, describeSyntaxError(err))
}

type batchDecoder struct {
	body       io.Reader
	decoder    *jsontext.Decoder
	operations []dagkv.Operation
	// readBytes counts bytes read from body; operationOffset is where the current operation starts.
	readBytes, operationOffset int64
}

// Read feeds the decoder, and fails when one operation would exceed MaxLineBytes.
func (b *batchDecoder) Read(buffer []byte) (int, error) {
	allowance := b.operationOffset + MaxLineBytes - b.readBytes
	if allowance <= 0 {
		return 0, Errorf(dagkv.ErrTooLarge, "operations[%d] exceeds %d bytes of JSON", len(b.operations), MaxLineBytes)
	}
	count, err := b.body.Read(buffer[:min(int64(len(buffer)), allowance)])
	b.readBytes += int64(count)
	return count, err
}

// CheckBatchMember refuses a member beside "operations" whose sender expects an effect. Any other is ignored.
func CheckBatchMember(field string) error {
	switch {
	case resemblesCondition([]byte(field)):
		return fmt.Errorf("field %.80q is a condition, which belongs in an operation", field)
	case strings.EqualFold(field, "rank") || strings.EqualFold(field, "ranks"):
		return fmt.Errorf(`field %q belongs in an operation, as "ranks"`, field)
	case field == "add" || field == "replace" || field == "previous":
		return fmt.Errorf("field %q belongs in an operation", field)
	case field == "wait" || field == "after":
		return fmt.Errorf("%q is a query parameter, not a field", field)
	case dryRunPattern.MatchString(field):
		return fmt.Errorf("field %q is not supported: a batch has no dry run", field)
	}
	return nil
}

func (b *batchDecoder) decodeBody() error {
	if err := readDelimiter(b.decoder, '{'); err != nil {
		return err
	}
	for b.decoder.PeekKind() != '}' {
		name, err := b.decoder.ReadToken()
		if err != nil {
			return err
		}
		if field := name.String(); field == "operations" {
			err = b.decodeOperations()
		} else if err = CheckBatchMember(field); err == nil {
			err = b.decoder.SkipValue()
		}
		if err != nil {
			return err
		}
	}
	if err := readDelimiter(b.decoder, '}'); err != nil {
		return err
	}
	_, err := b.decoder.ReadToken()
	switch {
	case err == nil:
		return errors.New("unexpected data after the JSON object")
	case !errors.Is(err, io.EOF):
		return err
	case len(b.operations) == 0:
		return errors.New("the batch has no operations")
	}
	return nil
}

func (b *batchDecoder) decodeOperations() error {
	if err := readDelimiter(b.decoder, '['); err != nil {
		return err
	}
	payloadBytes, versionCount, rankCount := 0, 0, 0
	for b.decoder.PeekKind() != ']' {
		b.operationOffset = b.decoder.InputOffset()
		var decoded object
		if err := decoded.read(b.decoder); err != nil {
			return fmt.Errorf("operations[%d]: %w", len(b.operations), err)
		}
		operation, err := decoded.buildOperation()
		if err != nil {
			return Errorf(err, "operations[%d]: %s", len(b.operations), err)
		}
		b.operations = append(b.operations, operation)
		payloadBytes += len(operation.Key) + len(operation.Value) + len(operation.Patch) + len(operation.Previous)
		if len(b.operations) > dagkv.MaxBatchOperations {
			return Errorf(dagkv.ErrTooLarge, "the batch exceeds %d operations", dagkv.MaxBatchOperations)
		}
		if versionCount += len(operation.IfVersions); versionCount > maxBatchVersions {
			return Errorf(dagkv.ErrTooLarge, "the if_versions of the batch exceed %d versions", maxBatchVersions)
		}
		if rankCount += len(operation.Ranks) + len(operation.Add) + len(operation.Replace); rankCount > maxBatchRanks {
			return Errorf(dagkv.ErrTooLarge, "the batch exceeds %d ranks, additions and replacements", maxBatchRanks)
		}
		if payloadBytes > dagkv.MaxBatchBytes {
			return Errorf(dagkv.ErrTooLarge, "the keys and values of the batch exceed %d bytes", dagkv.MaxBatchBytes)
		}
	}
	return readDelimiter(b.decoder, ']')
}
