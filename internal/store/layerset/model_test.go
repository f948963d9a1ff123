package layerset

import (
	"fmt"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/valuemodel"
)

func TestModelsOfEightDatasetsAreParsedOnce(t *testing.T) {
	const datasetCount, sampleCount = 8, 64
	var models []model
	for dataset := range datasetCount {
		var samples []valuemodel.Sample
		for i := range sampleCount {
			samples = append(samples, valuemodel.Sample{Context: valuemodel.Context{Key: fmt.Append(nil, "orders/", i)}, Value: fmt.Appendf(nil, `{"member_%c":%d}`, 'a'+dataset, i)})
		}
		models = append(models, makeModel(valuemodel.Train(slices.Values(samples), sampleCount).Marshal()))
	}
	distinct := make(map[*valuemodel.Model]bool)
	for _, stored := range slices.Repeat(models, 2) {
		parsed, err := stored.parse()
		if err != nil {
			t.Fatal(err)
		}
		if distinct[parsed] = true; parsed.MeasureMemory() <= len(stored.encoded) {
			t.Errorf("a parsed model takes %d bytes, expected more than its %d encoded ones", parsed.MeasureMemory(), len(stored.encoded))
		}
	}
	if len(distinct) != datasetCount {
		t.Errorf("%d models were parsed, expected %d", len(distinct), datasetCount)
	}
}

func TestParsedModelsStayWithinTheirLimits(t *testing.T) {
	for sizeBytes, expectedCount := range map[int]int{1 << 20: 16, 5 << 20: 3, 20 << 20: 3} {
		var list []parsedModel
		for i := range byte(20) {
			list = trimParsedModels(append(list, parsedModel{digest: [32]byte{i}, sizeBytes: sizeBytes}))
		}
		if len(list) != expectedCount || list[len(list)-1].digest[0] != 19 {
			t.Errorf("%d models of %d bytes are kept, expected the last %d", len(list), sizeBytes, expectedCount)
		}
	}
}
