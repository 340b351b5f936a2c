package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A wrong number of the last applied entry would have etcd skip entries, or apply them twice. So a checksum
// follows it in its record. etcd reads only the first eight bytes, and a release that adds no sum writes only those.
const indexSize = 8

func sealed(index []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(index), crc32.ChecksumIEEE(index))
}

func unseal(record []byte) (uint64, error) {
	if len(record) < indexSize || len(record) > indexSize && !bytes.Equal(record, sealed(record[:indexSize])) {
		return 0, errors.New("the number of its last entry does not match its checksum")
	}
	return binary.BigEndian.Uint64(record), nil
}

// Sealing returns an indexer that saves the checksum too.
func Sealing(indexer cindex.ConsistentIndexer) cindex.ConsistentIndexer {
	return sealingIndexer{indexer}
}

type sealingIndexer struct{ cindex.ConsistentIndexer }

func (i sealingIndexer) UnsafeSave(tx backend.UnsafeReadWriter) {
	i.ConsistentIndexer.UnsafeSave(sealingTx{tx})
}

type sealingTx struct{ backend.UnsafeReadWriter }

func (tx sealingTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
		value = sealed(value)
	}
	tx.UnsafeReadWriter.UnsafePut(bucket, key, value)
}
