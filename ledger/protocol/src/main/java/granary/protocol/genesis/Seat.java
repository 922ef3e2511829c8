package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;

/**
 * One node's entry in a committee: its owner, its public key and its address. The address is not hashed: a node may
 * move, since only its key is trusted. Only genesis gives addresses here, and a charter's seats have none.
 */
public record Seat(int member, PublicKey key, String host, int port) implements Encodable {
    /** The seat of a node that was expelled. It counts as one of its layer's faults. */
    public static final Seat VACANT = new Seat(0xffff, PublicKey.NONE);

    /** Creates a seat of a charter. */
    public Seat(int member, PublicKey key) {
        this(member, key, "", 0);
    }

    public static Seat read(LayoutReader in) {
        return new Seat(in.u16(), PublicKey.read(in));
    }

    public boolean isVacant() {
        return equals(VACANT);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(member).put(key);
    }
}
