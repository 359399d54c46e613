package results

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/party/results/recent"
	"keelway.example/oncesig/internal/protocol/wire"
)

// buffers turn records into pages. They belong to one of the writer's jobs.
type buffers struct {
	page    []byte
	undo    uint32
	records [page.Rows]Record // those of the page
	details page.Details
	encoded []byte
	marker  *Marker

	files  [indexKind]pages.File
	chunks [indexKind][]byte // pages that are yet to be appended to each
}

// appendPages appends w's records to its part's files, and syncs the log. The sweeper syncs the others.
func (b *buffers) appendPages(s *Store, w *write) error {
	for k := range indexKind {
		b.files[k], b.chunks[k] = w.part.file(s.box, k), b.chunks[k][:0]
	}
	b.page, b.details = b.page[:0], b.details[:0]
	if b.marker == nil {
		b.marker = s.Marker()
	}
	s.ring.Clear(w.recent)
	for _, batch := range w.batches {
		for i := range batch.size {
			if r, ordinal := &b.records[len(b.details)], batch.first+uint32(i); batch.rows.Record(i, r) {
				b.add(w, r, ordinal)
				s.ring.Put(w.recent, ordinal, recent.Row{Key: r.Name.Key(), Request: r.Request, Signature: r.Result.Signature})
			}
			if len(b.details) < page.Rows {
				continue
			}
			b.endPage(w)
			if err := b.flush(s, false); err != nil {
				return err
			}
		}
	}
	if w.part.source != 0 && w.size[logKind] == 0 && len(b.page) == 0 { // it has only its name to tell
		b.page = append(b.page, make([]byte, page.HeadBytes)...)
	}
	if len(b.page) > 0 {
		b.endPage(w)
	}
	return b.flush(s, true)
}

// flush appends the chunks that are large, or at the last all of them.
func (b *buffers) flush(s *Store, last bool) error {
	for k, chunk := range b.chunks {
		sync := last && kind(k) == logKind
		if !sync && (len(chunk) == 0 || !last && len(chunk) < writeChunk) {
			continue
		}
		if err := s.disk.Append(b.files[k].Name, chunk, sync); err != nil {
			return err
		}
		b.chunks[k] = chunk[:0]
	}
	return nil
}

func (b *buffers) add(w *write, r *Record, ordinal uint32) {
	offset := uint32(w.size[logKind])
	if len(b.page) == 0 {
		w.marks = append(w.marks, mark{ordinal, offset})
		b.page, b.undo = append(b.page, make([]byte, page.HeadBytes)...), 0
	}
	w.entries = append(w.entries, index.Entry{Tag: index.Tag(r.Name.Key()), Offset: offset})
	b.page = page.AppendRow(b.page, r)
	b.marker.add(&w.tally, wire.Row{Handle: r.Handle, Signature: r.Result.Signature})
	if len(r.Undo) > 0 {
		b.undo |= 1 << len(b.details)
	}
	d := page.Detail{Key: r.Result.Key, Path: r.Result.Path, Undo: r.Undo}
	if len(r.Result.Message) > page.LargeMessage {
		d.Large = b.seal(w, largeKind, r.Result.Message)
	} else {
		d.HasMessage, d.Message = r.Result.HasMessage, r.Result.Message
	}
	b.details = append(b.details, d)
}

func (b *buffers) endPage(w *write) {
	var soon prefetch.List // the messages have lain untouched since they were signed
	for i := range b.details {
		soon.Bytes(b.details[i].Message[:min(len(b.details[i].Message), 512)])
	}
	soon.Fetch()
	b.encoded = codec.Append(b.encoded[:0], b.details.Fields)
	page.Head{Details: b.seal(w, detailsKind, b.encoded), Undo: b.undo}.Put(b.page)
	b.seal(w, logKind, b.page)
	clear(b.details)
	b.page, b.details = b.page[:0], b.details[:0]
}

// seal adds a page to one of the files, unless that was dropped.
func (b *buffers) seal(w *write, k kind, plaintext []byte) page.Extent {
	if w.skip[k] {
		return page.Extent{}
	}
	at := page.Extent{Offset: uint32(w.size[k]), Length: uint32(len(plaintext) + pages.Overhead)}
	b.chunks[k] = b.files[k].Append(b.chunks[k], w.size[k], plaintext)
	w.size[k] += int64(at.Length)
	return at
}
