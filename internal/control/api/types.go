package api

import (
	"context"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

//nolint:revive // apiclient documents these. They live there so that applications link no store.
type (
	BackupPage    = apiclient.BackupPage
	Budget        = apiclient.Budget
	BudgetChange  = apiclient.BudgetChange
	Client        = apiclient.Client
	Code          = apiclient.Code
	Error         = apiclient.Error
	LessonStats   = apiclient.LessonStats
	Member        = apiclient.Member
	MemberChange  = apiclient.MemberChange
	Move          = apiclient.Move
	Permissions   = apiclient.Permissions
	PersonStats   = apiclient.PersonStats
	RawBackupPage = apiclient.RawBackupPage
	Relay         = apiclient.Relay
	RelayList     = apiclient.RelayList
	RestoreResult = apiclient.RestoreResult
	Room          = apiclient.Room
	RoomChange    = apiclient.RoomChange
	RoomPage      = apiclient.RoomPage
	Sample        = apiclient.Sample
	Token         = apiclient.Token
	TokenRequest  = apiclient.TokenRequest
)

// The codes.
const (
	CodeInvalid      = apiclient.CodeInvalid
	CodeUnauthorized = apiclient.CodeUnauthorized
	CodeForbidden    = apiclient.CodeForbidden
	CodeNotFound     = apiclient.CodeNotFound
	CodeMethod       = apiclient.CodeMethod
	CodeRoomFull     = apiclient.CodeRoomFull
	CodeRelayAlive   = apiclient.CodeRelayAlive
	CodeRelayAwaited = apiclient.CodeRelayAwaited
	CodeStale        = apiclient.CodeStale
	CodeVersion      = apiclient.CodeVersion
	CodeTooLarge     = apiclient.CodeTooLarge
	CodeInternal     = apiclient.CodeInternal
	CodeBusy         = apiclient.CodeBusy
	CodeUnavailable  = apiclient.CodeUnavailable
	CodePending      = apiclient.CodePending
)

// CodeOf is apiclient's.
func CodeOf(err error) Code { return apiclient.CodeOf(err) }

// Retry is apiclient's.
func Retry(ctx context.Context, call func() error) error { return apiclient.Retry(ctx, call) }
