package apiserver

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

func FuzzPlainJSONIsProtojson(f *testing.F) {
	usual := []string{
		`{"key":"ab","request_id":"s.n<&>","message":"aGk=","tags":"AAAA"}`,
		"{\r\n\t\"message\": \"\" , \"requestId\" : \"x\"}\n",
	}
	for _, text := range usual {
		if !readPlain(&pb.SignRequest{}, []byte(text)) {
			f.Errorf("%s is left to protojson", text)
		}
		f.Add(text)
	}
	for _, text := range []string{
		`{}`, `{"message":"",}`, `{"message":""}{`, `{"message":""`, `{"message":"`, `{"message":"aGk"}`, `{"message":"-_8="}`,
		`{"message":"aGl="}`, `{"message":"","message":""}`, `{"message":"","request_id":"","requestId":"x"}`, `{"message":"","Key":""}`,
		`{"message":"","key":"\u0061"}`, `{"message":"","key":"a\",\"tags":""}`, "{\"message\":\"aG\nk=\"}", "{\"message\":\"\",\"key\":\"\xff\"}",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var got, want pb.SignRequest
		if readPlain(&got, []byte(text)) {
			if err := protojson.Unmarshal([]byte(text), &want); err != nil || !proto.Equal(&got, &want) {
				t.Errorf("read %v, and protojson %v, %v", &got, &want, err)
			}
		}
		for _, id := range []string{text, got.RequestId} {
			reply := &pb.SignResponse{RequestId: id, Signature: []byte(text)}
			if plain, ok := appendPlain(nil, reply); ok {
				if general, err := appendJSON(nil, replyOptions, reply); err != nil || !bytes.Equal(plain, general) {
					t.Errorf("wrote %s, and protojson %s, %v", plain, general, err)
				}
			}
		}
	})
}
