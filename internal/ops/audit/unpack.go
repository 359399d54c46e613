package audit

import (
	"encoding/binary"
	"io"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/party/journal"
)

// maxFrame allows for a group whose every key is new, and so has a byte more than in the journal.
const maxFrame = 2 * pages.MaxPage

// readFrames takes the groups of a packed export: each is a length and that many
// bytes from a journal.Packer, and a length of zero ends them.
func (p *parser) readFrames(in *files.Input) error {
	var packer journal.Packer
	for {
		head, err := in.Peek(binary.MaxVarintLen32)
		if err != nil {
			return files.Blame(err)
		}
		size, n := binary.Uvarint(head)
		if n <= 0 || size > maxFrame {
			return errPacking
		}
		frame := make([]byte, n+int(size))
		if _, err := io.ReadFull(in, frame); err != nil {
			return files.Blame(err)
		}
		if p.hash.Write(frame); size == 0 {
			return nil
		}
		if p.visit == nil {
			continue
		}
		g, hash := new(journal.Group), ident.Digest{}
		if codec.Decode(frame[n:], func(c *codec.Codec) { hash = packer.Code(g, c) }) != nil {
			return errPacking
		}
		if err := p.takeGroup(g, hash, 0); err != nil {
			return err
		}
	}
}
