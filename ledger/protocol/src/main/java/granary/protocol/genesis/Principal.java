package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;

/** The holder of a key that genesis names: a node, or a member. */
public sealed interface Principal extends Encodable permits NodeId, MemberId {
    static Principal read(LayoutReader in) {
        int kind = in.u8();
        int index = in.u16();
        return switch (kind) {
            case 0 -> new MemberId(index);
            case 1 -> NodeId.ordering(index);
            case 2 -> NodeId.storage(index);
            case 3 -> NodeId.execution(index);
            default -> throw new MalformedException("neither a member nor a node");
        };
    }

    /** Returns a peer under which to blame a principal that is known by its signature, and not by a connection. */
    Peer asPeer();
}
