package granary.localnet;

import granary.client.sign.Wallet;
import granary.custody.KeyFolder;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import java.util.Optional;

/** A wallet that signs for every member of a local network, and every account whose key is derived or in its folder. */
record DemoWallet(DemoKeys derived, KeyFolder named) implements Wallet {
    @Override
    public Optional<Signer> signer(long account, PublicKey key) {
        return Optional.of(derived.account(account))
                .filter(signer -> signer.publicKey().equals(key))
                .or(() -> named.find(key));
    }

    @Override
    public Optional<Signer> memberKey(int member) {
        return member >= 0 && member < NetworkPlan.MEMBERS
                ? Optional.of(derived.memberClient(member))
                : Optional.empty();
    }
}
