# The gateway confirmed messages that its program never got

**State:** fixed. A model found it at f56a07b1.

**How it showed:** an assistant's socket died without a word, and it opened another 8 s later. All eight messages that named it had resolved, and it got none.

**Cause:** the gateway only queued a message for the socket, and its Go client confirmed that.

**Fix:** only the last reader confirms. The gateway pings after each message, and the client's receipts stop at the messages that a pong has covered. So does the list that spares a client repeats after a failover, which would else confirm them at the next relay.

**Not chosen:** holding all receipts while any message is unread. A steady stream of messages would then never be confirmed.

**Tests:** `TestAMessageThatIsPassedOnIsConfirmedOnlyOnceItIsRead`, and `unread` in `TestPrograms`.

**Cost:** a send to a program resolves one round trip of its socket later, and up to 100 ms more in a silent lesson. A program that reads nothing holds a send for up to 10 s, and is then named as `undelivered`.
