package granary.protocol.message;

public sealed interface Message
        permits StorageMessage, OrderingMessage, ChainMessage, ExecutionMessage, ClientMessage, OperatorMessage {}
