package budget

// tokenScale makes tokens whole numbers, so that rounding can only go down.
const tokenScale = 1 << 20

// Bucket holds one subscriber's tokens. It starts empty.
type Bucket struct {
	tokens, perByte, depth int64
	frozen                 bool // see Tenure
}

// Configure binds at once, on the tokens that are held too.
func (b *Bucket) Configure(budget Budget) {
	b.perByte = int64(budget.Ratio * tokenScale)
	b.depth = int64(budget.BurstBytes) * tokenScale
	b.tokens = min(b.tokens, b.depth)
}

// Earn takes a packet's first send.
func (b *Bucket) Earn(mediaBytes int) {
	b.tokens = min(b.tokens+int64(mediaBytes)*b.perByte, b.depth)
}

// Unearn takes back the tokens of a first send that never left. It may leave a debt.
func (b *Bucket) Unearn(mediaBytes int) { b.tokens -= int64(mediaBytes) * b.perByte }

// Spend takes the tokens for a resend, if that leaves the reserve untouched.
func (b *Bucket) Spend(bytes, reserve int) bool {
	if b.frozen || b.Bytes() < bytes+reserve {
		return false
	}
	b.tokens -= int64(bytes) * tokenScale
	return true
}

// Bytes is how much has been saved up.
func (b *Bucket) Bytes() int { return int(b.tokens / tokenScale) }

// Depth is the most that can be saved up now.
func (b *Bucket) Depth() int { return int(b.depth / tokenScale) }
