package archive

import "context"

type listingFrom struct{}

// ListingFrom lets listings leave out what sorts before a name within their folder. That spares a reader the past of a folder whose names begin with times.
func ListingFrom(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, listingFrom{}, name)
}

func firstListed(ctx context.Context) string {
	name, _ := ctx.Value(listingFrom{}).(string)
	return name
}
