package audit

import (
	"encoding/json"
	"reflect"
	"testing"
)

func requestText(r requestLine) []byte {
	text, _ := json.Marshal(line{Request: &r})
	return text
}

func TestAnOrdinaryRequestLineIsReadQuickly(t *testing.T) {
	t.Parallel()
	want := requestLine{Share: shareReleased, Client: hex16{1}, RequestID: "a.b", Key: hex32{2}, MessageHash: hex32{3}, Signers: "{1,2,3,4}", Nonce: "1/ab/2/3", Time: "2027-01-06T07:00:00.000Z", Admitted: true}
	if got, ok := quickRequest(requestText(want)); !ok || got != want {
		t.Errorf("got %+v, %v", got, ok)
	}
}

func FuzzQuickRequestAgreesWithJSON(f *testing.F) {
	for _, id := range []string{"a.b", `a."`, `a.\`, "a.é", "a.<", `","key":"`} {
		f.Add(requestText(requestLine{RequestID: id, Admitted: len(id)%2 == 0}))
	}
	f.Add(requestText(requestLine{NameHex: "ff"}))
	f.Fuzz(func(t *testing.T, text []byte) {
		var want line
		if got, ok := quickRequest(text); ok && (json.Unmarshal(text, &want) != nil || !reflect.DeepEqual(want, line{Request: &got})) {
			t.Errorf("%s reads as %+v, and as JSON as %+v", text, got, want.Request)
		}
	})
}
