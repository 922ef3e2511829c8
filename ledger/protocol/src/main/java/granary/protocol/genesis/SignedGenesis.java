package granary.protocol.genesis;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Genesis, with the signatures by which its members agree to it. The signatures cover its hash and are not part of it,
 * so adding one does not change the network's hash.
 *
 * @param signatures by member, as a file gave them: only {@link #missing} checks them
 */
public record SignedGenesis(Genesis genesis, SortedMap<Integer, Signature> signatures) {
    public SignedGenesis {
        signatures = Collections.unmodifiableSortedMap(new TreeMap<>(signatures));
        for (int member : signatures.keySet()) {
            MalformedException.require(member >= 0 && member < genesis.members().size(), "a signature is no member's");
        }
    }

    public static SignedGenesis byNobody(Genesis genesis) {
        return new SignedGenesis(genesis, new TreeMap<>());
    }

    /** Signs with every member's key, which only a demonstration or a trial has. */
    public static SignedGenesis byAll(Genesis genesis, List<Signer> memberKeys) {
        var signatures = new TreeMap<Integer, Signature>();
        memberKeys.forEach(key -> signatures.put(signatures.size(), sign(genesis, key)));
        return new SignedGenesis(genesis, signatures);
    }

    public static Signature sign(Genesis genesis, Signer memberKey) {
        return memberKey.sign(agreement(genesis));
    }

    public SignedGenesis with(int member, Signature signature) {
        var more = new TreeMap<>(signatures);
        more.put(member, signature);
        return new SignedGenesis(genesis, more);
    }

    public boolean isSignedBy(int member) {
        Signature signature = signatures.get(member);
        return signature != null
                && Ed25519.SCHEME.verify(genesis.members().get(member).clientKey(), agreement(genesis), signature);
    }

    /** The names of the members whose signature is absent or invalid. */
    public List<String> missing() {
        return IntStream.range(0, genesis.members().size())
                .filter(member -> !isSignedBy(member))
                .mapToObj(member -> genesis.members().get(member).name())
                .toList();
    }

    private static byte[] agreement(Genesis genesis) {
        return genesis.bytesToSign(new Signable.About(Signable.Kind.GENESIS, genesis.network()));
    }
}
