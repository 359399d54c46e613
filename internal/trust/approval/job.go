package approval

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// An approval of a job (rule 28) holds under every request ID that is marked as that job's. The mark is a hash of
// the job's name, so the parties need no memory of jobs. Only a gateway keeps a job to one signature.

const (
	// JobPrefix begins the name of every request ID that a gateway takes for a job.
	JobPrefix = "job"
	markSign  = "@"
	markSize  = len(markSign) + 32
)

// JobMark ends the name of each request ID under which a job's approval holds.
func JobMark(job string) string {
	hash := sha256.Sum256([]byte(job))
	return markSign + hex.EncodeToString(hash[:(markSize-len(markSign))/2])
}

// MarkOf returns the job's mark in a request ID's name, or "" if it has none.
func MarkOf(name string) string {
	if at := len(name) - markSize; at > 0 && strings.HasPrefix(name, JobPrefix+"/") && strings.TrimRight(name[at:], "0123456789abcdef") == markSign {
		return name[at:]
	}
	return ""
}

// Job stands for the digest from [Sign] in [Second], for each request ID that has the mark.
func Job(cluster ident.ClusterID, mark string, key ident.Key, path string, messageHash ident.Digest) ident.Digest {
	b := append(append(make([]byte, 0, 144+ident.MaxName), domainJob...), cluster[:]...)
	b = append(append(b, key[:]...), messageHash[:]...)
	return sha256.Sum256(append(append(b, mark...), path...))
}

// ApproveJob returns this client's approval of another's job. It has a part for each epoch
// that may sign, since a gateway may take an ID of any. A part is its length, its epoch's hint, and the tags.
func (a *Tagger) ApproveJob(m *manifest.Manifest, client ident.Client, job string, key ident.Key, path string, message []byte) (parts []byte) {
	mark, messageHash := JobMark(job), sha256.Sum256(message)
	for _, epoch := range m.Signing() {
		id := epoch.Cluster().ID
		parts = append(append(parts, byte(hintSize+tagSize*len(epoch.Parties))), id[:hintSize]...)
		parts = a.For(epoch).appendEach(parts, Second(client, Job(id, mark, key, path, messageHash)))
	}
	return parts
}

// OfJob is a job's approval, as a gateway holds it. The zero value is none.
type OfJob struct {
	// Mark is the job's, if it has an approval.
	Mark     string
	manifest *manifest.Manifest
	parts    []byte
}

// ErrNotOfJob means that an approval has another form than a job's.
var ErrNotOfJob = errors.New("this is no approval of a job; one of a request ID does not serve, so have the approver approve the job")

// fewestParties keeps the tags for a request ID from being read as parts.
const fewestParties = 3

// ReadOfJob checks the form of what [Tagger.ApproveJob] returns, which may be empty.
func ReadOfJob(m *manifest.Manifest, job string, parts []byte) (OfJob, error) {
	if len(parts) == 0 {
		return OfJob{}, nil
	}
	for rest := parts; len(rest) > 0; rest = rest[1+int(rest[0]):] {
		if size := int(rest[0]); size >= len(rest) || size < fewestParties*tagSize || size%tagSize != hintSize {
			return OfJob{}, ErrNotOfJob
		}
	}
	return OfJob{JobMark(job), m, parts}, nil
}

// In returns the tags for a cell's parties, or nil if the approval has none for their epoch.
func (j OfJob) In(cell ident.Cell) *ident.Tags {
	if j.parts == nil {
		return nil
	}
	epoch := j.manifest.EpochOf(cell).Cluster()
	for rest := j.parts; len(rest) > 0; rest = rest[1+int(rest[0]):] {
		if each, found := bytes.CutPrefix(rest[1:][:rest[0]], epoch.ID[:hintSize]); found && len(each) == tagSize*epoch.Parties {
			tags := new(ident.Tags)
			readEach(tags, each)
			return tags
		}
	}
	return nil
}
