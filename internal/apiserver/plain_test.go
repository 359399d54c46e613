package apiserver

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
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

func FuzzAnExpressHeadIsNetHTTPs(f *testing.F) {
	const usual = "POST /v1/sign HTTP/1.1\r\nhost: h\r\nAuthorization:  Bearer x \r\nContent-Length: 2\r\nConnection: keep-alive\r\n\r\n{}"
	if _, ok := readHead([]byte(usual)); !ok {
		f.Error("an ordinary head is left to net/http")
	}
	for _, line := range []string{
		"", "A: b\r\n", "A: b\n", " folded\r\n", "A : b\r\n", "Content-Length: 3\r\n", "Authorization: y\r\n",
		"Transfer-Encoding: chunked\r\n", "A: b\nTransfer-Encoding: chunked\r\n", "Connection: close\r\n", "\r\n",
	} {
		f.Add(strings.Replace(usual, "Connection", line+"Connection", 1))
	}
	f.Add(strings.Replace(usual, "2", "+2", 1))
	f.Add(usual[:len(usual)-4])
	f.Fuzz(func(t *testing.T, text string) {
		h, ok := readHead([]byte(text))
		if !ok {
			return
		}
		source := strings.NewReader(text)
		in := bufio.NewReader(source)
		r, err := http.ReadRequest(in)
		if err != nil || r.Close || r.ContentLength != int64(h.bodySize) || r.Header.Get("Authorization") != h.authorization ||
			len(text)-source.Len()-in.Buffered() != h.size {
			t.Errorf("read %+v, and net/http %+v, %v", h, r, err)
		}
	})
}
