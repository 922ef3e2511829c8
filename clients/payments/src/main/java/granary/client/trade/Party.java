package granary.client.trade;

import granary.client.sign.Wallet;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Origins;
import java.util.Optional;

/** An account or a member whose signature a transaction needs. */
public sealed interface Party {
    Keyring keys();

    /** Returns the number by which a transaction names this party as its origin. */
    long origin();

    Optional<Signer> signerIn(Wallet wallet, PublicKey key);

    record OfAccount(long number, Keyring keys) implements Party {
        @Override
        public long origin() {
            return number;
        }

        @Override
        public Optional<Signer> signerIn(Wallet wallet, PublicKey key) {
            return wallet.signer(number, key);
        }

        @Override
        public String toString() {
            return "account " + number;
        }
    }

    record OfMember(int number, String name, Keyring keys) implements Party {
        @Override
        public long origin() {
            return Origins.ofMember(number);
        }

        @Override
        public Optional<Signer> signerIn(Wallet wallet, PublicKey key) {
            return wallet.memberKey(number).filter(signer -> signer.publicKey().equals(key));
        }

        @Override
        public String toString() {
            return SafeText.of(name) + " (member " + number + ")";
        }
    }
}
