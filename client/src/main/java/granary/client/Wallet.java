package granary.client;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import java.util.Optional;

/** The private keys that one party has at hand. Safe to share between threads. */
public interface Wallet {
    /** The signer of one of that account's keys. The account helps a wallet that derives its keys to find it. */
    Optional<Signer> signer(long account, PublicKey key);

    /** The key with which a member opens, freezes and closes its accounts, and defines assets. */
    Optional<Signer> memberKey(int member);
}
