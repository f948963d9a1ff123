package syncer

import (
	"testing"
	"time"
)

func TestDiskForecastAddsTheGrowthOfAllDatasets(t *testing.T) {
	var disk DiskGrowth
	north, south := diskForecaster{disk: &disk, datasetName: "north"}, diskForecaster{disk: &disk, datasetName: "south"}
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	end := start.Add(forecastWindow)
	north.addSample(sizeSample{start, 0}, 2000)
	south.addSample(sizeSample{start, 0}, 2000)
	south.addSample(sizeSample{end, 100}, 2000)
	if forecast := north.addSample(sizeSample{end, 100}, 2000); forecast != (DiskForecast{DaysLeft: 10, IsFilling: true}) {
		t.Errorf("the forecast for both datasets is %+v", forecast)
	}
	// The device has left south.
	if forecast := north.addSample(sizeSample{end.Add(forecastWindow), 200}, 2000); forecast != (DiskForecast{DaysLeft: 20}) {
		t.Errorf("the forecast for one dataset is %+v", forecast)
	}
}
