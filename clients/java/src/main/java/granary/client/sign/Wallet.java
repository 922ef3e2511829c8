package granary.client.sign;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.Keyring;
import java.util.List;
import java.util.Optional;

/** The private keys that one party holds. Implementations are thread-safe. */
public interface Wallet {
    Wallet EMPTY = new Wallet() {
        @Override
        public Optional<Signer> signer(long account, PublicKey key) {
            return Optional.empty();
        }

        @Override
        public Optional<Signer> memberKey(int member) {
            return Optional.empty();
        }
    };

    /** Returns the signer for one of an account's keys. A wallet that derives its keys needs the account's number. */
    Optional<Signer> signer(long account, PublicKey key);

    /** Returns the key with which a member opens, freezes and closes its accounts, and defines assets. */
    Optional<Signer> memberKey(int member);

    /** Returns signers for as many of the account's keys as it needs, or as the wallet has if that is fewer. */
    default List<Signer> signersFor(Account account) {
        return signersFor(account.number(), account.keys());
    }

    default List<Signer> signersFor(long account, Keyring keys) {
        return keys.keys().stream()
                .flatMap(key -> signer(account, key).stream())
                .limit(keys.threshold())
                .toList();
    }

    /** Returns a wallet that also has these account keys. */
    default Wallet with(List<Signer> more) {
        Wallet own = this;
        return new Wallet() {
            @Override
            public Optional<Signer> signer(long account, PublicKey key) {
                return more.stream()
                        .filter(signer -> signer.publicKey().equals(key))
                        .findFirst()
                        .or(() -> own.signer(account, key));
            }

            @Override
            public Optional<Signer> memberKey(int member) {
                return own.memberKey(member);
            }
        };
    }
}
