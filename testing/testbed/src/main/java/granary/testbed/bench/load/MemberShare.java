package granary.testbed.bench.load;

import granary.localnet.DemoKeys;
import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import java.util.List;
import java.util.stream.IntStream;

/** The members that one of several machines plays: every {@code count}th, from member {@code index} on. */
public record MemberShare(int index, int count) {
    public static final MemberShare ALL = new MemberShare(0, 1);

    /** People count from 1: {@code 2/3} is the second of three. */
    public static MemberShare parse(String text) {
        if (text.matches("\\d{1,2}/\\d{1,2}")) {
            int number = Integer.parseInt(text.substring(0, text.indexOf('/')));
            int count = Integer.parseInt(text.substring(text.indexOf('/') + 1));
            if (1 <= number && number <= count && count <= NetworkPlan.MEMBERS) {
                return new MemberShare(number - 1, count);
            }
        }
        throw new SetupException(
                "--share takes the likes of 2/3, for the second of three machines, not '" + text + "'");
    }

    public List<Integer> members() {
        return IntStream.iterate(index, member -> member < NetworkPlan.MEMBERS, member -> member + count)
                .boxed()
                .toList();
    }

    public boolean owns(long account) {
        return DemoKeys.memberOf(account) % count == index;
    }

    @Override
    public String toString() {
        return (index + 1) + "/" + count;
    }
}
