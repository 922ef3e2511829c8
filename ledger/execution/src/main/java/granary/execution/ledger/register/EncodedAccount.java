package granary.execution.ledger.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.register.IssuerFlags;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AccountStatus;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Reads an {@link Account} in place, from the bytes that are hashed, which spares the rules a dozen objects for each
 * account that they touch. One that comes from the register is valid until the register next changes.
 */
public final class EncodedAccount {
    /** The balance, the held amount and the latest entry's hash end the layout, and are all that a payment changes. */
    public static final int TAIL_BYTES = 2 * Long.BYTES + Hash.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    private static final int MEMBER = RecordKey.OfAccount.BYTES;
    private static final int ASSET = MEMBER + Short.BYTES;
    private static final int ASSET_CODE_LENGTH = ASSET + Short.BYTES;

    // The asset's code has any length, so these offsets count from the status, which follows it.
    private static final int ISSUER = 1;
    private static final int THRESHOLD = 2;
    private static final int KEYS = 4;

    private final byte[] bytes;
    private final int start;
    private final int statusAt;
    private final int tailAt;

    EncodedAccount(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.start = start;
        statusAt = start + ASSET_CODE_LENGTH + 1 + bytes[start + ASSET_CODE_LENGTH];
        tailAt = end - TAIL_BYTES;
    }

    public static EncodedAccount of(Account account) {
        byte[] bytes = account.encode();
        return new EncodedAccount(bytes, 0, bytes.length);
    }

    public static void writeTail(long balance, long held, Hash entries, byte[] target, int offset) {
        LONGS.set(target, offset, balance);
        LONGS.set(target, offset + Long.BYTES, held);
        entries.copyTo(target, offset + 2 * Long.BYTES);
    }

    public EncodedAccount copy() {
        byte[] own = Arrays.copyOfRange(bytes, start, tailAt + TAIL_BYTES);
        return new EncodedAccount(own, 0, own.length);
    }

    /** Prefetches the bytes by reading from both their ends. */
    public int touch() {
        return bytes[start] + bytes[tailAt + TAIL_BYTES - 1];
    }

    public Account decode() {
        return (Account) RegisterRecord.read(new LayoutReader(bytes, start, tailAt + TAIL_BYTES - start));
    }

    public long number() {
        return (long) LONGS.get(bytes, start + 1);
    }

    public int member() {
        return (char) CHARS.get(bytes, start + MEMBER);
    }

    public boolean hasAssetOf(EncodedAccount other) {
        return Arrays.equals(bytes, start + ASSET, statusAt, other.bytes, other.start + ASSET, other.statusAt);
    }

    /** Takes the layout of an asset's id. */
    boolean hasAsset(byte[] id) {
        return Arrays.equals(bytes, start + ASSET, statusAt, id, 0, id.length);
    }

    public AccountStatus status() {
        return AccountStatus.ofCode(bytes[statusAt] & ~IssuerFlags.BITS);
    }

    /** Whether the account is open, and its asset's issuer has set nothing on it. */
    public boolean isUnhindered() {
        return bytes[statusAt] == 0;
    }

    public boolean isFrozenByIssuer() {
        return (bytes[statusAt] & IssuerFlags.FROZEN_BIT) != 0;
    }

    public boolean isConsentWithdrawn() {
        return (bytes[statusAt] & IssuerFlags.WITHDRAWN_BIT) != 0;
    }

    /** The member in the name of the account's asset. */
    public int assetMember() {
        return (char) CHARS.get(bytes, start + ASSET);
    }

    public boolean issuer() {
        return bytes[statusAt + ISSUER] != 0;
    }

    /** Whether at least the account's threshold of its keys are among the signers. */
    public boolean isSatisfiedBy(List<PublicKey> signers) {
        int found = 0;
        for (int key = statusAt + KEYS; key < tailAt; key += PublicKey.BYTES) {
            found += isAmong(key, signers) ? 1 : 0;
        }
        return found >= bytes[statusAt + THRESHOLD];
    }

    public long balance() {
        return (long) LONGS.get(bytes, tailAt);
    }

    public long held() {
        return (long) LONGS.get(bytes, tailAt + Long.BYTES);
    }

    public Hash entries() {
        return Hash.at(bytes, tailAt + 2 * Long.BYTES);
    }

    private boolean isAmong(int key, List<PublicKey> signers) {
        for (int i = 0; i < signers.size(); i++) {
            if (Arrays.equals(bytes, key, key + PublicKey.BYTES, signers.get(i).bytes(), 0, PublicKey.BYTES)) {
                return true;
            }
        }
        return false;
    }
}
