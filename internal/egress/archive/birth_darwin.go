package archive

import "golang.org/x/sys/unix"

func birthOf(path string) (inode uint64, born int64, err error) {
	var file unix.Stat_t
	err = unix.Stat(path, &file)
	return file.Ino, file.Btim.Nano(), err
}
