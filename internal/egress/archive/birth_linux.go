package archive

import "golang.org/x/sys/unix"

// birthOf returns what tells a file from its copies. An inode alone does not, since a deleted original's is used again.
func birthOf(path string) (inode uint64, born int64, err error) {
	var file unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MTIME, &file)
	if file.Mask&unix.STATX_BTIME == 0 { // as on NFS
		file.Btime = file.Mtime
	}
	return file.Ino, file.Btime.Sec*1e9 + int64(file.Btime.Nsec), err
}
