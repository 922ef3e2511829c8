package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import granary.protocol.crypto.PublicKey;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Checks that a typed public key is a valid Ed25519 key, which catches fifteen mistyped keys in sixteen. An account
 * that is given a mistyped key is lost for good.
 */
public final class PublicKeyCheck {
    private PublicKeyCheck() {}

    public static PublicKey require(PublicKey key) {
        if (!Ed25519.validatePublicKeyFull(key.encode(), 0)) {
            throw Reason.MALFORMED.because(key + " is nobody's public key. Was it copied exactly?");
        }
        return key;
    }
}
