package granary.testbed.bench.drive;

import granary.localnet.DemoKeys;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.AccountsFile;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Remembers the keys last used. Preparing one costs as much as signing, and there are too many to keep them all. */
public final class SigningKeyCache {
    private static final int SLOTS = 1 << 18;

    private final DemoKeys keys;
    private final boolean isShared;
    private final int owners;

    /** The public half of each owner's key, back to back. */
    private final byte[] publicKeys;

    private final AtomicReferenceArray<Held> held = new AtomicReferenceArray<>(SLOTS);

    private record Held(int account, Signer signer) {}

    SigningKeyCache(LocalNetwork network) {
        keys = network.keys();
        isShared = network.plan().signing() == NetworkPlan.Signing.SHARED;
        owners = isShared ? NetworkPlan.MEMBERS : network.plan().accounts();
        publicKeys = new byte[owners * PublicKey.BYTES];
        if (isShared || network.plan().opened()) {
            IntStream.range(0, owners)
                    .parallel()
                    .forEach(owner -> keep(owner, keys.account(owner).publicKey()));
        } else {
            AccountsFile.readBeside(network.genesis(), network.genesisFile()).stream()
                    .forEach(account ->
                            keep((int) account.number(), account.keys().keys().getFirst()));
        }
    }

    /** An account that does not exist has a key too, so that the ledger is the one to refuse it. */
    public Signer of(long account) {
        long owner = ownerOf(account);
        return owner >= 0 && owner < owners ? ofExisting((int) owner) : keys.account(owner);
    }

    public PublicKey publicKeyOf(long account) {
        long owner = ownerOf(account);
        return owner >= 0 && owner < owners
                ? PublicKey.read(new LayoutReader(publicKeys, (int) owner * PublicKey.BYTES, PublicKey.BYTES))
                : keys.account(owner).publicKey();
    }

    private long ownerOf(long account) {
        return isShared ? DemoKeys.memberOf(account) : account;
    }

    private void keep(int owner, PublicKey key) {
        System.arraycopy(key.encode(), 0, publicKeys, owner * PublicKey.BYTES, PublicKey.BYTES);
    }

    private Signer ofExisting(int account) {
        Held key = held.get(account % SLOTS);
        if (key == null || key.account() != account) {
            key = new Held(account, keys.account(account, publicKeyOf(account)));
            held.set(account % SLOTS, key);
        }
        return key.signer();
    }
}
