package recording

import "iter"

// readAhead gives what read makes of each item, in their order, with up to so many reads running. Those outlast a loop that ends early.
func readAhead[Item, Result any](items []Item, most int, read func(Item) (Result, error)) iter.Seq2[Result, error] {
	type outcome struct {
		result Result
		err    error
	}
	return func(yield func(Result, error) bool) {
		var running []chan outcome
		for i := range items {
			for _, item := range items[i+len(running) : min(len(items), i+most)] {
				done := make(chan outcome, 1)
				running = append(running, done)
				go func() {
					result, err := read(item)
					done <- outcome{result, err}
				}()
			}
			next := <-running[0]
			if running = running[1:]; !yield(next.result, next.err) {
				return
			}
		}
	}
}
