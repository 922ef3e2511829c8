package granary.member.ceremony;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Member;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The public keys that an applicant gives the drafter, as one word with commas between them: the key with which it connects, and
 * for a member also its governance key and its observer's key.
 */
public record ApplicantKeys(List<PublicKey> keys) {
    public ApplicantKeys {
        MalformedException.require(
                !keys.isEmpty() && keys.size() <= 3, "give the keys as 'charter apply' printed them");
        keys = List.copyOf(keys);
    }

    public static ApplicantKeys parse(String word) {
        return new ApplicantKeys(
                Stream.of(word.split(",", -1)).map(PublicFiles::key).toList());
    }

    public PublicKey clientKey() {
        return keys.getFirst();
    }

    public Optional<PublicKey> governanceKey() {
        return keys.stream().skip(1).findFirst();
    }

    public Optional<PublicKey> observerKey() {
        return keys.stream().skip(2).findFirst();
    }

    public Member asMember(String name) {
        return new Member(name, clientKey(), governanceKey().orElse(clientKey()));
    }

    @Override
    public String toString() {
        return keys.stream().map(PublicKey::toString).collect(Collectors.joining(","));
    }
}
