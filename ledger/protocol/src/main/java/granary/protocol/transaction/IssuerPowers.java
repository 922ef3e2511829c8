package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What an asset's issuer may do to its holders. The asset's definition declares this for ever, so whoever accepts the asset, or lends against
 * it, knows the worst beforehand. An asset without powers has no bytes for them, as in version 2 of the protocol.
 *
 * @param consent whether the issuer decides who may open an account, and who may be paid
 * @param freeze whether the issuer may stop all money into and out of an account, even by a hold
 */
public record IssuerPowers(boolean consent, boolean freeze) implements Encodable {
    public static final IssuerPowers NONE = new IssuerPowers(false, false);
    public static final IssuerPowers CONSENT = new IssuerPowers(true, false);
    public static final IssuerPowers FREEZE = new IssuerPowers(false, true);
    public static final IssuerPowers CONSENT_AND_FREEZE = new IssuerPowers(true, true);

    /** The goods come next, and none begin with this byte. */
    private static final int TAG = 128;

    private static final int CONSENT_BIT = 1;
    private static final int FREEZE_BIT = 2;

    /** The other six bits are malformed, and so are free for later powers, whose fields can follow this byte. */
    public static IssuerPowers read(LayoutReader in) {
        if (in.peek() != TAG) {
            return NONE;
        }
        in.skip(1);
        int bits = in.u8();
        MalformedException.require(bits != 0 && bits <= (CONSENT_BIT | FREEZE_BIT), "unknown powers of an issuer");
        return new IssuerPowers((bits & CONSENT_BIT) != 0, (bits & FREEZE_BIT) != 0);
    }

    /** Reads the words that {@link #names} gives, in any order. */
    public static IssuerPowers named(Collection<String> names) {
        MalformedException.require(
                CONSENT_AND_FREEZE.names().containsAll(names), "an issuer's powers can only be consent and freeze");
        return new IssuerPowers(names.contains("consent"), names.contains("freeze"));
    }

    public boolean isEmpty() {
        return !consent && !freeze;
    }

    public boolean permit(Operation.IssuerControl control) {
        return control instanceof Operation.SetIssuerFreeze ? freeze : consent;
    }

    public List<String> names() {
        var names = new ArrayList<String>();
        if (consent) {
            names.add("consent");
        }
        if (freeze) {
            names.add("freeze");
        }
        return names;
    }

    @Override
    public void write(LayoutWriter out) {
        if (!isEmpty()) {
            out.u8(TAG).u8((consent ? CONSENT_BIT : 0) | (freeze ? FREEZE_BIT : 0));
        }
    }
}
