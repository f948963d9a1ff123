package document

import "testing"

func TestEquivalenceIgnoresOnlyTheNotation(t *testing.T) {
	groups := [][]string{
		{`"Mühlweg </"`, `"M\u00fchlweg \u003c\/"`}, {`"10.5"`}, {`10.5`, `10.50`, `1.05E1`, `105e-1`, `0.105e+2`}, {`-10.5`}, {`105`}, {`1050`, `1.05e3`},
		{`0`, `-0.0`, `0e9`}, {`9007199254740993`}, {`9007199254740992`}, {`1e99999999999`}, {`1e99999999998`}, {`"\ud800"`}, {`"\ud801"`},
		{`[1,{"a":"/","b":2}]`, `[1.0,{"b":2,"a":"\/"}]`}, {`[1]`}, {`[]`}, {`{}`}, {`true`}, {`false`}, {`null`}, {``},
	}
	for i, firstGroup := range groups {
		for k, secondGroup := range groups {
			for _, first := range firstGroup {
				for _, second := range secondGroup {
					if actual := areValuesEquivalent([]byte(first), []byte(second)); actual != (i == k) {
						t.Errorf("areValuesEquivalent(%s, %s) is %t", first, second, actual)
					}
				}
			}
		}
	}
}
