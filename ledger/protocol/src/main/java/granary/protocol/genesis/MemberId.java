package granary.protocol.genesis;

import granary.protocol.codec.LayoutWriter;

/** Identifies a member by its index, which it keeps for ever. */
public record MemberId(int index) implements Principal {
    @Override
    public Peer asPeer() {
        return new ClientId(index, 0);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(0).u16(index);
    }

    @Override
    public String toString() {
        return "member:" + index;
    }
}
