package granary.protocol.message;

/** Anything that travels on a link. */
public sealed interface Message
        permits StorageMessage, OrderingMessage, ChainMessage, ExecutionMessage, ClientMessage, OperatorMessage {}
