package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Consent;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Which members may hold an asset. It is part of the asset's record, so it takes no room from any other member. An
 * asset has bytes for it only if its issuer has the power of consent.
 *
 * @param restricted whether other members need the issuer's consent to open accounts
 * @param members those to which the issuer has given its consent as a whole, or from which it has withdrawn it
 */
public record AssetConsents(boolean restricted, SortedMap<Integer, Consent> members) implements Encodable {
    public static final AssetConsents OPEN = new AssetConsents(false, new TreeMap<>());

    public AssetConsents {
        var listed = new TreeMap<>(members);
        listed.values().removeIf(consent -> consent == Consent.UNSET);
        members = Collections.unmodifiableSortedMap(listed);
    }

    static AssetConsents read(LayoutReader in) {
        boolean restricted = in.flag();
        var members = new TreeMap<Integer, Consent>();
        for (int left = in.u8(); left > 0; left--) {
            int member = in.u16();
            Consent consent = Consent.read(in);
            MalformedException.require(
                    consent != Consent.UNSET && (members.isEmpty() || members.lastKey() < member),
                    "an asset's consents are unset, or out of order");
            members.put(member, consent);
        }
        return new AssetConsents(restricted, members);
    }

    public Consent to(int member) {
        return members.getOrDefault(member, Consent.UNSET);
    }

    /** Lists the members that are named with this consent, in rising order. */
    public List<Integer> membersWith(Consent consent) {
        return members.keySet().stream().filter(member -> to(member) == consent).toList();
    }

    public AssetConsents withRestricted(boolean other) {
        return new AssetConsents(other, members);
    }

    public AssetConsents with(int member, Consent consent) {
        var changed = new TreeMap<>(members);
        changed.put(member, consent);
        return new AssetConsents(restricted, changed);
    }

    @Override
    public void write(LayoutWriter out) {
        out.flag(restricted).u8(members.size());
        members.forEach((member, consent) -> out.u16(member).put(consent));
    }
}
