package granary.localnet;

import granary.client.trade.SafeText;
import granary.member.charter.MemberChange;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.runtime.SetupException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;

/** A change of who takes part in a local network, which derives its members' keys. A present member is given by its number or its name. */
public record LocalMemberChange(
        List<String> admitted, List<String> rekeyed, Set<String> removed, Map<String, PublicKey> observers) {
    public static final LocalMemberChange NONE = new LocalMemberChange(List.of(), List.of(), Set.of(), Map.of());

    MemberChange after(Epoch present, DemoKeys keys) {
        List<Member> members = present.members();
        var joining = new ArrayList<Member>();
        for (String name : admitted) {
            MalformedException.require(Collections.frequency(admitted, name) == 1, name + " is named twice");
            joining.add(keys.member(members.size() + joining.size(), name));
        }
        var nextKeys = new LinkedHashMap<String, PublicKey>();
        for (String word : rekeyed) {
            int member = Member.numberOf(word, members)
                    .orElseThrow(() -> new SetupException("there is no member %s. They are numbered 0 to %d"
                            .formatted(SafeText.quoted(word), members.size() - 1)));
            nextKeys.put(
                    members.get(member).name(),
                    keys.laterClient(member, present.number() + 1).publicKey());
        }
        var leaving = new TreeSet<String>();
        for (String word : removed) {
            OptionalInt member = Member.numberOf(word, members);
            if (member.equals(OptionalInt.of(LocalNetwork.EXCHANGE))) {
                throw new SetupException("a local network's commands and gateway connect as "
                        + members.get(LocalNetwork.EXCHANGE).name() + ", so it cannot be removed");
            }
            leaving.add(member.isPresent() ? members.get(member.getAsInt()).name() : word);
        }
        return new MemberChange(joining, nextKeys, leaving, observers);
    }
}
