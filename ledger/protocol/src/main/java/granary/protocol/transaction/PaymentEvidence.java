package granary.protocol.transaction;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import java.util.List;

/**
 * What a return carries to prove its payment, since executors remember no payment. Its signatures are verified with the transaction's,
 * by these bytes alone. Whether the keys are the executors', and what the bytes prove, is for the rules to judge.
 *
 * @param paths the payee's entry, and the way from it to a state root
 * @param attested the very bytes that the executors signed, which end with their attestation
 */
public record PaymentEvidence(Bytes paths, Bytes attested, List<Witness> witnesses) implements Encodable {
    public record Witness(PublicKey key, Signature signature) implements Encodable {
        static Witness read(LayoutReader in) {
            return new Witness(PublicKey.read(in), Signature.read(in));
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(key).put(signature);
        }
    }

    public PaymentEvidence {
        witnesses = List.copyOf(witnesses);
    }

    static PaymentEvidence read(LayoutReader in) {
        return new PaymentEvidence(
                Bytes.wrap(in.raw(in.u16())), Bytes.wrap(in.raw(in.u8())), in.each(in.u8(), Witness::read));
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(paths.length()).raw(paths.array());
        out.u8(attested.length()).raw(attested.array());
        out.u8(witnesses.size()).each(witnesses);
    }
}
