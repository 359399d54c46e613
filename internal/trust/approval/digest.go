// Package approval lets a party check for itself that a client asked for
// something (rule 16).
//
// The client hashes what it wants into a digest, and sends one tag on that
// digest for each party. A tag's key is agreed between the client and that
// party alone, so neither a coordinator nor other parties can make one.
package approval

import (
	"crypto/sha256"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/ident"
)

// The domains are of one length, and a field whose length varies comes last or after
// its length, so different requests never share an input.
const (
	domainSign   = "oncesig1 sign"
	domainChild  = "oncesig1 path"
	domainLookup = "oncesig1 look"
	domainOther  = "oncesig1 misc"
	domainCancel = "oncesig1 stop"
	domainSecond = "oncesig1 okay"
	domainJob    = "oncesig1 task"
)

// Sign is the digest of a request to sign with key, or with its child if there is a path.
func Sign(cluster ident.ClusterID, id ident.RequestID, key ident.Key, path string, messageHash ident.Digest) ident.Digest {
	return sha256.Sum256(AppendSign(make([]byte, 0, 144+2*ident.MaxName), cluster, id, key, path, messageHash))
}

// AppendSign appends the text that Sign hashes.
func AppendSign(b []byte, cluster ident.ClusterID, id ident.RequestID, key ident.Key, path string, messageHash ident.Digest) []byte {
	if path == "" {
		b = append(b, domainSign...)
	} else {
		b = append(append(append(b, domainChild...), byte(len(path))), path...)
	}
	b = append(b, cluster[:]...)
	return appendID(append(append(b, key[:]...), messageHash[:]...), id)
}

// Lookup is the digest of a request to see a stored result.
func Lookup(cluster ident.ClusterID, id ident.RequestID) ident.Digest {
	b := append(append(make([]byte, 0, 80+ident.MaxName), domainLookup...), cluster[:]...)
	return sha256.Sum256(appendID(b, id))
}

// Cancel is the digest of a request to cancel the one whose digest from Sign is given (rule 13).
func Cancel(request ident.Digest) ident.Digest {
	return sha256.Sum256(append(append(make([]byte, 0, 64), domainCancel...), request[:]...))
}

// Second is the digest on which an approver puts its tags, to let a client make the
// request whose digest from Sign or [Job] is given (rule 28).
func Second(client ident.Client, request ident.Digest) ident.Digest {
	return sha256.Sum256(append(append(append(make([]byte, 0, 96), domainSecond...), client[:]...), request[:]...))
}

// Other is the digest of any other request, such as one to make or list keys.
func Other(cluster ident.ClusterID, purpose string, body []byte) ident.Digest {
	bodyHash := sha256.Sum256(body)
	b := append(append(make([]byte, 0, 160), domainOther...), cluster[:]...)
	return sha256.Sum256(append(append(b, bodyHash[:]...), purpose...))
}

func appendID(b []byte, id ident.RequestID) []byte {
	b = binary.BigEndian.AppendUint16(append(b, id.Stamp.Panel[:]...), uint16(id.Stamp.Cell))
	return append(b, id.Name...)
}
