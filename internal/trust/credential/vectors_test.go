package credential_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

var update = flag.Bool("update", false, "rewrite "+vectorsPath)

const vectorsPath = "../../../api/approval-vectors.json"

// vectors has bytes in hex.
type vectors struct {
	Manifest     manifest.ForClients `json:"manifest"`
	Root         string              `json:"root"`
	Private      string              `json:"private"`
	Public       string              `json:"public"`
	Client       string              `json:"client"`
	ApproverRoot string              `json:"approver_root"`
	Seconds      int64               `json:"seconds"`
	Calls        [6]vector           `json:"calls"`
	Stream       streamVector        `json:"stream"`
	Jobs         []jobVector         `json:"jobs"`
}

// jobVector is ApproverRoot's approval of Client's job.
type jobVector struct {
	Manifest manifest.ForClients `json:"manifest"`
	Job      string              `json:"job"`
	Key      string              `json:"key"`
	Path     string              `json:"path,omitempty"`
	Message  string              `json:"message"`
	Approval string              `json:"approval"`
}

// jobsOf has the first epoch, then a successor beside it, and then that successor alone.
func jobsOf(t *testing.T, first *fixture.Cluster, approver *secret.Client, client ident.Client, key ident.Key) (jobs []jobVector) {
	add := func(m *manifest.Manifest, path string) {
		parts := approval.NewTagger(approver, m).ApproveJob(m, client, "payout-1042/é", key, path, []byte("pay 5"))
		jobs = append(jobs, jobVector{m.ForClients(), "payout-1042/é", key.String(), path, hex.EncodeToString([]byte("pay 5")), hex.EncodeToString(parts)})
	}
	add(first.Manifest, "")
	next, err := first.Succeed(rand.NewChaCha8([32]byte{1}), 2, 3, first.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	add(next.Manifest, "Zoë")
	if err := next.Revise(func(m *manifest.Contents) { m.Retired = true }); err != nil {
		t.Fatal(err)
	}
	add(next.Manifest, "")
	return jobs
}

type vector struct {
	Lookup    bool   `json:"lookup"`
	RequestID string `json:"request_id"`
	Key       string `json:"key"`
	Path      string `json:"path"`
	Message   string `json:"message"`
	Digest    string `json:"digest"`
	Tags      string `json:"tags"`
	Subject   string `json:"subject"`
	Random    string `json:"random"`
	Header    string `json:"header"`
	Op        string `json:"op,omitempty"`
	Approval  string `json:"approval,omitempty"`
}

// streamVector is a stream to one coordinator, with its batches in order.
type streamVector struct {
	Coordinator uint16        `json:"coordinator"`
	Challenge   string        `json:"challenge"`
	Batches     []batchVector `json:"batches"`
}

type batchVector struct {
	// Batch is in protobuf's JSON form, so its bytes are in base64.
	Batch   json.RawMessage `json:"batch"`
	Subject string          `json:"subject"`
	Proof   string          `json:"proof"`
}

func streamOf(maker *credential.Maker, call *pb.Call) streamVector {
	challenge := []byte("a coordinator's random bytes")
	v, proofs := streamVector{Coordinator: 2, Challenge: hex.EncodeToString(challenge)}, maker.Stream(2, challenge)
	tried := proto.CloneOf(call)
	tried.Ref, tried.CallId = 5, 0x0102030405060708
	for _, batch := range []*pb.CallBatch{
		{},
		{Calls: []*pb.Call{call, tried}},
	} {
		text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(batch)
		subject := credential.Calls(batch.Calls...)
		v.Batches = append(v.Batches, batchVector{text, hex.EncodeToString(subject[:]), hex.EncodeToString(proofs.Prove(batch).Proof)})
	}
	return v
}

// Callers in other languages depend on these bytes.
func TestThePublishedVectors(t *testing.T) {
	cluster, err := fixture.New(rand.NewChaCha8([32]byte{}), 2, 3, 2, frost.FROST3)
	if err != nil {
		t.Fatal(err)
	}
	root, m := bytes.Repeat([]byte{7}, 32), cluster.Manifest
	client, _ := secret.NewClient(bytes.NewReader(root))
	tagger := approval.NewTagger(client, m)
	id := ident.RequestID{Stamp: ident.Stamp{Panel: ident.PanelID{1, 2, 3}, Cell: 258}, Name: "payout-1042/é"}
	key, message, epoch := ident.Key(sha256.Sum256([]byte("key"))), []byte("pay 5"), m.Cluster().ID
	digests := []ident.Digest{
		approval.Sign(epoch, id, key, "", sha256.Sum256(message)), approval.Sign(epoch, id, key, "Zoë", sha256.Sum256(message)), approval.Lookup(epoch, id),
	}
	digests = append(digests, digests[2], approval.Cancel(digests[0]), digests[0])
	secondRoot := bytes.Repeat([]byte{8}, 32)
	second, _ := secret.NewClient(bytes.NewReader(secondRoot))
	approved := approval.NewTagger(second, m).AppendTags(nil, m, approval.Second(client.ID(), digests[0]))

	var stored vectors
	text, _ := os.ReadFile(vectorsPath)
	_ = json.Unmarshal(text, &stored) // the comparison below fails
	v := vectors{
		Manifest: m.ForClients(), Root: hex.EncodeToString(root), Private: hex.EncodeToString(client.Approval().Bytes()),
		Public: client.Public().String(), Seconds: 1_800_000_000, Client: client.ID().String(), ApproverRoot: hex.EncodeToString(secondRoot),
	}
	for i, call := range []*pb.Call{
		{Key: key.String(), Message: message}, {Key: key.String(), Path: new("Zoë"), Message: message}, {Lookup: true},
		{Key: key.String(), Message: message}, {Key: key.String(), Message: message}, {Key: key.String(), Message: message, Approval: approved},
	} {
		call.RequestId, call.Tags = id.String(), tagger.AppendTags(nil, m, digests[i])
		subject, header, op := credential.Calls(call), stored.Calls[i].Header, ""
		switch i {
		case 0:
			v.Stream = streamOf(credential.NewMaker(m, tagger), call)
		case 3:
			subject, op = credential.LookupMessage(call), "lookup"
		case 4:
			subject, op = credential.Cancel(call), "cancel"
		}
		if *update && header == "" {
			header = credential.NewMaker(m, tagger).Header(subject, time.Unix(v.Seconds, 0))
		}
		encoded := strings.TrimPrefix(header, credential.Scheme+" ")
		for j := range m.Coordinators {
			card := &m.Coordinators[j]
			if claim, err := credential.Parse(epoch, card.Number, encoded); err != nil || !claim.Valid(tagger.KeyFor(card)) || *claim.Subject != subject {
				t.Fatalf("coordinator %d refuses the credential of call %d: %v", card.Number, i, err)
			}
		}
		raw, _ := base64.RawURLEncoding.DecodeString(encoded)
		v.Calls[i] = vector{
			call.Lookup, call.RequestId, call.Key, call.GetPath(), hex.EncodeToString(call.Message), hex.EncodeToString(digests[i][:]),
			hex.EncodeToString(call.Tags), hex.EncodeToString(subject[:]), hex.EncodeToString(raw[72:80]), header, op, hex.EncodeToString(call.Approval),
		}
	}
	v.Jobs = jobsOf(t, cluster, second, client.ID(), key)
	want, _ := json.MarshalIndent(v, "", "  ")
	if want = append(want, '\n'); *update {
		text, err = want, os.WriteFile(vectorsPath, want, 0o644)
	}
	if err != nil || !bytes.Equal(text, want) {
		t.Errorf("%s is not what this build computes: %v", vectorsPath, err)
	}
}
