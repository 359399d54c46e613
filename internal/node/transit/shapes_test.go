package transit

import "testing"

func TestAParameterIsTakenOnlyOnceAndAsItIsSpelt(t *testing.T) {
	type item struct {
		Input string `json:"input"`
	}
	for body, sound := range map[string]bool{
		`{"input": "a", "batch_input": [{"input": "B"}, {"input": "c"}]} `: true,
		`{"input": "a", "INPUT": "b"}`:                                     false,
		`{"inPut": "b"}`:                                                   false,
		`{"input": "a", "input": "b"}`:                                     false,
		`{"batch_input": [{"input": "a", "Input": "b"}]}`:                  false,
		`{"input": "a"}}`:                                                  false,
	} {
		var into struct {
			item
			Batch []item `json:"batch_input"`
		}
		if err := decode([]byte(body), &into); (err == nil) != sound {
			t.Errorf("%s: %v", body, err)
		}
	}
}
