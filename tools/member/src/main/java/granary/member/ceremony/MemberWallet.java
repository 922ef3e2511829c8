package granary.member.ceremony;

import granary.client.sign.Wallet;
import granary.custody.KeyFolder;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import java.util.Optional;

/** A wallet that signs with the keys in one member's folder, and no others. */
record MemberWallet(int self, Signer ownKey, Signer accountsKey, KeyFolder named) implements Wallet {
    @Override
    public Optional<Signer> signer(long account, PublicKey key) {
        return accountsKey.publicKey().equals(key) ? Optional.of(accountsKey) : named.find(key);
    }

    @Override
    public Optional<Signer> memberKey(int member) {
        return member == self ? Optional.of(ownKey) : Optional.empty();
    }
}
