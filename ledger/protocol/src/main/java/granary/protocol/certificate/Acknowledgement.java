package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signable;
import java.util.List;

/**
 * One holder's signed promise that its pieces of all these batches are on disk. The signature covers the batches' ids, in
 * this order. The headers travel with it because orderers have no other source for them.
 */
public record Acknowledgement(List<SignedHeader> batches, int holder, Signature signature) implements Encodable {
    /**
     * This limit bounds what the other batches in an acknowledgement can add to one batch's certificate, and so bounds
     * every block: under 40 kB with 60 holders, which an idle TCP connection delivers in two flights. Two
     * acknowledgements cover 54 lanes.
     */
    public static final int MAX_BATCHES = 27;

    public Acknowledgement {
        batches = List.copyOf(batches);
        MalformedException.require(
                !batches.isEmpty() && batches.size() <= MAX_BATCHES, "an acknowledgement names 1 to 27 batches");
    }

    /** Returns the value that a holder signs. */
    public static Signable held(List<Hash> batches) {
        return new Signable.About(Signable.Kind.PIECE_HELD, HashDomain.BATCH_LIST.hash(out -> out.each(batches)));
    }

    public static Acknowledgement read(LayoutReader in) {
        return new Acknowledgement(in.each(in.u8(), SignedHeader::read), in.u16(), Signature.read(in));
    }

    public List<Hash> ids() {
        return batches.stream().map(signed -> signed.header().id()).toList();
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(batches.size()).each(batches).u16(holder).put(signature);
    }
}
