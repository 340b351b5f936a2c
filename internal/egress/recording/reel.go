package recording

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
)

// stillEvery is how many pictures one may stand for while nothing moves.
const stillEvery = 6

// reel gives the encoder raw pictures with their numbers, as IVF, so that it can leave out those that repeat the one before.
type reel struct {
	w        *os.File
	length   int64
	sent     *sheet
	sentLast int64
}

func newReel(w *os.File, length int64) (*reel, error) {
	return &reel{w: w, length: length, sent: newSheet()}, binary.Write(w, binary.LittleEndian, struct {
		Signature           [4]byte
		Version, Size       uint16
		Format              [4]byte
		Width, Height       uint16
		Rate, Scale, Length uint32
		_                   uint32
	}{
		Signature: [4]byte([]byte("DKIF")), Size: 32, Format: [4]byte([]byte("I420")),
		Width: uint16(canvasSize.X), Height: uint16(canvasSize.Y), Rate: framesPerSecond, Scale: 1, Length: uint32(length),
	})
}

// add takes the nth picture, and returns the space for the next.
func (r *reel) add(n int64, picture *sheet) (*sheet, error) {
	still := bytes.Equal(picture.pixels, r.sent.pixels)
	// An MP4's start and length go by the spacing of the pictures at its ends.
	if still && n-r.sentLast < stillEvery && n >= stillEvery && n < r.length-stillEvery {
		return picture, nil
	}
	var err error
	if !still && r.sentLast < n-1 { // or else a program that fills the gap may show the change early
		err = r.send(n-1, r.sent.pixels)
	}
	picture, r.sent = r.sent, picture
	return picture, cmp.Or(err, r.send(n, r.sent.pixels))
}

func (r *reel) send(n int64, picture []byte) error {
	r.sentLast = n
	_, err := r.w.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(picture))), uint64(n)))
	if err != nil {
		return err
	} else if n < r.length-1 {
		// The pipe holds less than a picture. So this one has been read when the next is sent, and only then is its sheet used again.
		picture = picture[lend(r.w, picture):]
	}
	_, err = r.w.Write(picture)
	return err
}
