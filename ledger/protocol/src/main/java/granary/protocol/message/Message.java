package granary.protocol.message;

/** Any message that nodes and clients send over a link. */
public sealed interface Message
        permits StorageMessage,
                OrderingMessage,
                ChainMessage,
                ExecutionMessage,
                ClientMessage,
                OperatorMessage,
                MembershipMessage {}
