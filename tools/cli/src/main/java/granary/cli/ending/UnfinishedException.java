package granary.cli.ending;

import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Thrown by a command that has a result to show, and yet cannot finish until its user has put something right. */
public final class UnfinishedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ObjectNode result;
    private final String forPeople;

    public UnfinishedException(String problem, Object result, String forPeople) {
        super(problem);
        this.result = JsonMapper.shared().valueToTree(result);
        this.forPeople = forPeople;
    }

    ObjectNode result() {
        return result;
    }

    String forPeople() {
        return forPeople;
    }
}
