package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestParseGrants(t *testing.T) {
	const expected = "van 1: write north, write south, read catalogue; van 2: read catalogue; "
	for input, failure := range map[string]string{
		"device,write,read\nvan 1,north south,catalogue\nvan 2,,catalogue\n":                                                                     "",
		"\ufeffsep=;\r\nDevice;Technician;Read;Write\r\nvan 1;Jo;catalogue;North, South\r\n;;;\r\nvan 2;;catalogue;\r\n":                         "",
		"device\tdataset\taccess\nvan 1\tnorth\tWrite\nvan 2\tcatalogue\tread\nvan 1\tsouth\twrite\nvan 1\tcatalogue\tread\nvan 1\tnorth\twrite": "",
		"device,wirte,read\nvan 1,north,catalogue\n":                                                                                             "must have the columns",
		"device,write,dataset\nvan 1,north,catalogue\n":                                                                                          "must have the columns",
		"van 1,north,catalogue\n":                     `the file needs the columns ["device"]`,
		"device,write,read\n":                         "no row",
		"device,write,read\nvan 1,,\n":                `line 2: device "van 1" has no dataset`,
		"device,write,read\n,north,\n":                `line 2: "device" is empty`,
		"device,write,read\nvan 1,north,north\n":      "both read and write",
		"device,write,read\nvan 1,north,south,west\n": "line 2: the row has 4 cells",
		"device,write\nvan 1,north.\n":                `"north."`,
		"device,dataset,access\nvan 1,north,rw\n":     `access "rw"`,
	} {
		requests, err := parseGrants(strings.NewReader(input), "")
		var actual strings.Builder
		for _, request := range requests {
			fmt.Fprintf(&actual, "%s: %s; ", request.Device, formatEntries(request.Entries))
		}
		if failure == "" && (err != nil || actual.String() != expected) || failure != "" && !strings.Contains(fmt.Sprint(err), failure) {
			t.Errorf("%q gives %q and the error %v, expected the error %q", input, &actual, err, failure)
		}
	}
}
