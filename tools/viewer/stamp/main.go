// Command stamp reads raw 1280x720 I420 frames, and draws each one's number in it. It writes
// NAME.y4m for the fake camera, and NAME.luma for the viewers to judge by.
//
//	stamp NAME FPS
package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
)

// A number is 16 squares of this size along the top edge. page/judge.js reads it.
const width, height, square = 1280, 720, 32

func draw(luma []byte, n int) {
	const dark, contrast = 48, 160
	code := n | (n*37+21)%64<<10 // ten bits, and six that check them
	for y := range square {
		for x := range 16 * square {
			luma[y*width+x] = byte(dark + contrast*(code>>(x/square)&1))
		}
	}
}

func stamp(name, fps string) error {
	camera := bytes.NewBufferString(fmt.Sprintf("YUV4MPEG2 W%d H%d F%s:1 Ip A1:1 C420jpeg\n", width, height, fps))
	var lumas []byte
	frame := make([]byte, width*height*3/2)
	for n := 0; ; n++ {
		if _, err := io.ReadFull(os.Stdin, frame); errors.Is(err, io.EOF) && n > 0 {
			return errors.Join(os.WriteFile(name+".y4m", camera.Bytes(), 0o644), os.WriteFile(name+".luma", lumas, 0o644))
		} else if err != nil {
			return fmt.Errorf("frame %d: %w", n, err)
		}
		draw(frame, n)
		camera.WriteString("FRAME\n")
		camera.Write(frame)
		lumas = append(lumas, frame[:width*height]...)
	}
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: stamp NAME FPS")
	}
	if err := stamp(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}
