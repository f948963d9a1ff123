package importfile

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

var csvOptions = Options{Format: FormatCSV, KeyTemplate: "o/{id}"}

func TestCSVReadsAlikeHoweverItWasSaved(t *testing.T) {
	const clean = "id,site,serial\n007,Åre,9007199254740993\n1e3,,01/02/2024\n"
	expected := []string{`o/007={"id":"007","site":"Åre","serial":"9007199254740993"}`, `o/1e3={"id":"1e3","site":"","serial":"01/02/2024"}`}
	for _, input := range []string{
		clean,
		"\ufeff" + clean,
		encodeUTF16(strings.ReplaceAll(clean, ",", "\t"), unicode.UseBOM),
		strings.TrimSpace(clean),
		strings.ReplaceAll(clean, "\n", "\r\n"),
		strings.ReplaceAll(clean, "\n", "\r"),
		strings.ReplaceAll(clean, "\n", "\r\r\n"),
		strings.ReplaceAll(clean, "\n", strings.Repeat("\r\r\n", 5000)),
		strings.ReplaceAll(clean, "\n", ",\n"),
		strings.ReplaceAll(clean, ",", ";"),
		strings.ReplaceAll(clean, ",", "|"),
		strings.ReplaceAll(clean, ",", ", "),
		"sep=:\r\n" + strings.ReplaceAll(clean, ",", ":"),
		"\n,,\n" + strings.ReplaceAll(clean, "\n", "\n \n,,\n"),
		strings.Replace(clean, "id,site,serial", `"id ","site ","serial "`, 1),
		strings.Replace(clean, "1e3", "\ufeffid,site,serial\n1e3", 1),
	} {
		checkOperations(t, csvOptions, input, expected...)
	}
	withEncoding := csvOptions
	withEncoding.Encoding = "windows-1252"
	checkOperations(t, withEncoding, strings.ReplaceAll(clean, "Å", "\xc5"), expected...)
	checkOperations(t, withEncoding, "\ufeff"+clean, expected...)
}

func TestCSVKeepsTheTextOfCells(t *testing.T) {
	checkOperations(t, csvOptions, "id;weight, kg;note\n1;1,5;\" 12\"\"; a\nb \"\n", `o/1={"id":"1","weight, kg":"1,5","note":" 12\"; a\nb "}`)
	checkOperations(t, csvOptions, "id,note\n1, true\n", `o/1={"id":"1","note":" true"}`)
	checkOperations(t, csvOptions, "ID\ntotal\n1", `o/total={"ID":"total"}`, `o/1={"ID":"1"}`)
	checkOperations(t, csvOptions, "id,note\n")
	checkOperations(t, csvOptions, "id,\"a, b\"\n1, 2\n", `o/1={"id":"1","a, b":" 2"}`)
	checkOperations(t, csvOptions, "id, \"a,\nb\", c\n1, 2, 3\n", `o/1={"id":"1","a,\nb":"2","c":"3"}`)
	checkOperations(t, csvOptions, "id,name\nID,Idaho\n", `o/ID={"id":"ID","name":"Idaho"}`)
	checkOperations(t, csvOptions, "id,field\n1,ID\nA2,id\n", `o/1={"id":"1","field":"ID"}`, `o/A2={"id":"A2","field":"id"}`)
	checkOperations(t, csvOptions, "id,state\nana,AL\nben,ID\n", `o/ana={"id":"ana","state":"AL"}`, `o/ben={"id":"ben","state":"ID"}`)
	checkOperations(t, Options{Format: FormatCSV, KeyTemplate: "{site name}/{id}.json"}, "id,site name\n1,north\n", `north/1.json={"id":"1","site name":"north"}`)
}

func TestCSVCellMayHaveTheNameOfTheKeyInAColumnWithRepeats(t *testing.T) {
	checkOperations(t, csvOptions, "id,a\nk,id\nl,id\n", `o/k={"id":"k","a":"id"}`, `o/l={"id":"l","a":"id"}`)
	checkOperations(t, csvOptions, "id,a\nk1,x\nl,ID\nm,y\nn,y\np,id\n",
		`o/k1={"id":"k1","a":"x"}`, `o/l={"id":"l","a":"ID"}`, `o/m={"id":"m","a":"y"}`, `o/n={"id":"n","a":"y"}`, `o/p={"id":"p","a":"id"}`)
	const refusal = "line 3 looks like the header of another file"
	checkRefusals(t, csvOptions, map[string]string{
		"id,a,b\n1,x,y\nc,id,d\nk,2,x\ne,id,f\nl,3,x":        refusal,
		"id,a,b\n1,x,y\nc,id,d\nk,2,x\nk,2,x":                refusal,
		"id,a,b\n1,x,y\nc,id,d\nk,2,x\nid,a,b\n3,x,y\n4,x,y": refusal,
		"id,a,b\n1,x,y\nc,id,d\nk,2,x\ne,f,id\nl,x,3\nm,x,4": refusal,
		"id,a,b\n1,x,y\nc,id,d\n,2,x":                        refusal,
		"id,a,b\n1,x,y\nc,d,e,id\nk,x,y,2":                   refusal,
		"id,a,b\n1,x,y\nc,d,id\nk":                           refusal,
	})
}

func TestCSVTakesARowForAHeaderOnlyAboveNewKeys(t *testing.T) {
	for _, input := range []string{
		"id,role\nana,admin\nben,id",
		"id,role\nana,admin\nben,id\ncleo,admin",
		"id,role\nana,admin\nben,id\ncleo,guest\ndan,id",
		"id,role\nben,id\ncleo,guest\ndan,admin\neva,guest",
		"id,state\nana,AL\nben,ID\ncleo,TX",
		"id,state,home\nana,AL,TX\nben,ID,TX\ncleo,TX,ID\ndan,UT,AL",
	} {
		if _, lines, err := convertText(t, strings.NewReader(input), csvOptions); err != nil || len(lines) != strings.Count(input, "\n") {
			t.Errorf("%q gave %d rows and the error %v, expected all rows", input, len(lines), err)
		}
	}
	singleHeader := csvOptions
	singleHeader.HasSingleHeader = true
	for _, input := range []string{
		"id,role\nana,admin\nben,id\ncleo,guest",
		"id,status\nana,active\nregion,ID\nsouth,ben",
		"id,status\nana,active\nid,closed",
	} {
		checkRefusals(t, csvOptions, map[string]string{input: "--single-header"})
		if _, lines, err := convertText(t, strings.NewReader(input), singleHeader); err != nil || len(lines) != strings.Count(input, "\n") {
			t.Errorf("%q gave %d rows and the error %v with HasSingleHeader, expected all rows", input, len(lines), err)
		}
	}
	singleHeader.KeyTemplate = "o/{role}"
	checkRefusals(t, singleHeader, map[string]string{"id,role\nana": "the row has 1 cells"})
}

func TestConvertedLinesHaveTheNumbersOfTheRows(t *testing.T) {
	_, lines, err := convertText(t, strings.NewReader("id,note\n1,\"a\nb\"\n\n2,c\n2,c\n3,d\n"), csvOptions)
	if expected := []int{2, 5, 6, 7}; err != nil || !slices.Equal(lines, expected) {
		t.Errorf("got the lines %v and the error %v, expected %v", lines, err, expected)
	}
}

func TestCSVErrorsNameTheCause(t *testing.T) {
	checkRefusals(t, csvOptions, map[string]string{
		"":                                               "no header",
		"No;site\n1;a":                                   `line 1: --key needs the columns ["id"], and the header has ["No" "site"]`,
		"ID,Id\n1,2":                                     "--key needs the columns",
		"id,hours\n1,2\nTotal,2\n\n":                     "line 3: the last row looks like a row of totals",
		"Orders, May\n\nid;site\n1;a":                    "line 1 is not the header, which seems to be line 3",
		"id,site,site\n1,a,b":                            `columns 2 and 3 are both named "site"`,
		",id\n0,1":                                       `line 2: column 1 has the cell "0", but no name`,
		"id,site\n1,a\n1,b":                              `line 3: line 2 has the same key "o/1"`,
		"id,site\n1,a\n,b":                               `line 3: "id" is empty`,
		"id,site\n1 ,a":                                  "white space",
		"id,site,note\n1,North, east,\n":                 "line 2: the row has 4 cells, and the header has 3",
		"id,site\n1,a\n2":                                "line 3: the row has 1 cells",
		"id,site\n1,\xc5re":                              `line 2: column "site": the text is not UTF-8`,
		"id,s\xe5\n1,a":                                  "line 1: the text is not UTF-8",
		"id,site\n1,\"a\n2,b\n":                          "line 2: extraneous or missing",
		"id,site\n1,12\" pipe":                           "line 2: bare",
		"id,a,b\n1,x,y\nid,b,a\n2,y,x":                   "line 3 looks like the header of another file",
		"id,a,b\n1,x,y\nA,ID,c\n2,y,x":                   "line 3 looks like the header of another file",
		"id,a,b\n1,x,y\nid,c,d\n2,y,x":                   "line 3 looks like the header of another file",
		"id,a,b\n1,x,y\n\ufeffc,id,d":                    "line 3 looks like the header of another file",
		"id,a,b\n1,x,y\nc,id,d\ny,2,x":                   "line 3 looks like the header of another file",
		"id,a,b\n1,x,y\nID,c,d\n2,y,x":                   "line 3 looks like the header of another file",
		"id,a,b\nk,x,y\nc,id,d\ny,l,x":                   "line 3 looks like the header of another file",
		"hours,id\n2,1\n2,Total":                         "line 3: the last row looks like a row of totals",
		"id,site\r1,a\r2,b\r\n":                          "mixes line breaks",
		"id,_dagkv\n1,a":                                 "is reserved",
		"PK\x03\x04\x14\x00":                             "spreadsheet",
		`[{"id":1,"site":"a"}]`:                          "--format json",
		encodeUTF16("id,site\n1,a\n", unicode.IgnoreBOM): "UTF-16",
		"id,site\n1," + strings.Repeat("x", 2<<20):       "line 2: input is too large",
		"id,site\n1,\"" + strings.Repeat("x\n", protocol.MaxLineBytes): "lacks a closing quote",
	})
}
