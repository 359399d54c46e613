package results

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/host/prefetch"
)

// buffers turn records into pages. They belong to the writer's job.
type buffers struct {
	page    []byte
	undo    uint32
	details pageDetails
	encoded []byte

	files  [indexKind]pages.File
	chunks [indexKind][]byte // pages that are yet to be appended to each
}

// appendPages appends w's records to its part's files.
func (b *buffers) appendPages(s *Store, w *write) error {
	for k := range indexKind {
		b.files[k], b.chunks[k] = w.part.file(s.box, k), b.chunks[k][:0]
	}
	b.page = b.page[:0]
	for bi, batch := range w.batches {
		for i := range batch.records {
			if i%pageRows == 0 {
				expectDetails(batch.records[i:min(i+pageRows, len(batch.records))])
			}
			b.add(w, &batch.records[i], batch.first+uint32(i))
			last := bi == len(w.batches)-1 && i == len(batch.records)-1
			if len(b.details) < pageRows && !last {
				continue
			}
			b.endPage(w)
			for k, chunk := range b.chunks {
				if len(chunk) == 0 || len(chunk) < writeChunk && !last {
					continue
				}
				if err := s.disk.Append(b.files[k].Name, chunk, false); err != nil {
					return err
				}
				b.chunks[k] = chunk[:0]
			}
		}
	}
	return nil
}

// expectDetails fetches short messages into the cache. They have lain untouched since they were signed.
func expectDetails(records []Record) {
	var soon prefetch.List
	for i := range records {
		message := records[i].Result.Message
		soon.Bytes(message[:min(len(message), 512)])
	}
	soon.Fetch()
}

func (b *buffers) add(w *write, r *Record, ordinal uint32) {
	offset := uint32(w.size[logKind])
	if len(b.page) == 0 {
		w.marks = append(w.marks, mark{ordinal, offset})
		b.page, b.undo = append(b.page, make([]byte, headBytes)...), 0
	}
	w.entries = append(w.entries, entry{tagOf(r.Name.key()), offset})
	b.page = appendRow(b.page, r)
	if len(r.Undo) > 0 {
		b.undo |= 1 << len(b.details)
	}
	d := details{key: r.Result.Key, path: r.Result.Path, undo: r.Undo}
	if len(r.Result.Message) > largeMessage {
		d.large = b.seal(w, largeKind, r.Result.Message)
	} else {
		d.hasMessage, d.message = r.Result.HasMessage, r.Result.Message
	}
	b.details = append(b.details, d)
}

func (b *buffers) endPage(w *write) {
	b.encoded = codec.Append(b.encoded[:0], b.details.fields)
	pageHead{b.seal(w, detailsKind, b.encoded), b.undo}.put(b.page)
	b.seal(w, logKind, b.page)
	clear(b.details)
	b.page, b.details = b.page[:0], b.details[:0]
}

// seal adds a page to one of the files, unless that was dropped.
func (b *buffers) seal(w *write, k kind, plaintext []byte) extent {
	if w.skip[k] {
		return extent{}
	}
	at := extent{uint32(w.size[k]), uint32(len(plaintext) + pages.Overhead)}
	b.chunks[k] = b.files[k].Append(b.chunks[k], w.size[k], plaintext)
	w.size[k] += int64(at.length)
	return at
}
