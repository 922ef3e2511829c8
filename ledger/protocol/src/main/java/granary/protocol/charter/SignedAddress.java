package granary.protocol.charter;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import java.util.regex.Pattern;

/** Where a node listens, under its own signature. Addresses are in no charter, and a key's highest serial number counts. */
public record SignedAddress(PublicKey key, long serial, String host, int port, Signature signature)
        implements Encodable {
    private static final Pattern HOST = Pattern.compile("[!-~]{1,255}");

    private record Statement(long serial, String host, int port) implements Signable {
        @Override
        public Signable.Kind statementKind() {
            return Signable.Kind.ADDRESS;
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(serial).text(host).u16(port);
        }
    }

    public SignedAddress {
        MalformedException.require(
                HOST.matcher(host).matches() && port > 0 && port <= 0xffff, "an address needs a host and a port");
    }

    public static SignedAddress sign(Epoch epoch, Signer node, long serial, String host, int port) {
        Signature signature = node.sign(epoch.bytesToSign(new Statement(serial, host, port)));
        return new SignedAddress(node.publicKey(), serial, host, port, signature);
    }

    public static SignedAddress read(LayoutReader in) {
        return new SignedAddress(PublicKey.read(in), in.i64(), in.text(), in.u16(), Signature.read(in));
    }

    public boolean isGenuine(Epoch epoch, SignatureScheme scheme) {
        return scheme.verify(key, epoch.bytesToSign(new Statement(serial, host, port)), signature);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).put(new Statement(serial, host, port)).put(signature);
    }
}
