package granary.localnet;

import granary.client.sign.Wallet;
import granary.custody.KeyFolder;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A wallet that signs for every member of a local network, and every account whose key is derived or in its folder. */
final class DemoWallet implements Wallet {
    /** Deriving a key costs five signatures. A busy signer takes about a kilobyte. */
    private static final int SIGNERS_KEPT = 1 << 15;

    private final DemoKeys derived;
    private final KeyFolder named;
    private final IntFunction<Optional<Signer>> clientKeys;
    private final AtomicReferenceArray<@Nullable Kept> recent = new AtomicReferenceArray<>(SIGNERS_KEPT);

    private record Kept(long account, Signer signer) {}

    DemoWallet(DemoKeys derived, KeyFolder named, IntFunction<Optional<Signer>> clientKeys) {
        this.clientKeys = clientKeys;
        this.derived = derived;
        this.named = named;
    }

    @Override
    public Optional<Signer> signer(long account, PublicKey key) {
        int place = Math.floorMod(account, SIGNERS_KEPT);
        Kept kept = recent.get(place);
        if (kept == null || kept.account != account) {
            kept = new Kept(account, derived.account(account));
            recent.set(place, kept);
        }
        return Optional.of(kept.signer)
                .filter(signer -> signer.publicKey().equals(key))
                .or(() -> named.find(key));
    }

    @Override
    public Optional<Signer> memberKey(int member) {
        return clientKeys.apply(member);
    }
}
