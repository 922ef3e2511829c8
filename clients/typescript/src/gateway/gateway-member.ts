import { NoAnswerError, wellFormed } from '../errors.ts';
import type { Link } from './link.ts';

/** The member whose payment keys a client means. Any member's customer can use up a key of the same name at another member. */
export class GatewayMember {
  #isChecked = false;

  constructor(
    private readonly link: Link,
    private readonly given: number | undefined,
  ) {}

  get number(): number {
    wellFormed(
      this.given !== undefined,
      'a payment key needs the option "member": the number of the gateway\'s member',
    );
    return this.given;
  }

  /**
   * Throws if the gateway says that it is another member's, since it would then pay and its answer could not be believed.
   * This only catches a caller's mistake. Every answer is checked whatever the gateway says here, or if it says nothing.
   */
  async requireSame(deadline: AbortSignal): Promise<void> {
    if (this.#isChecked) return;
    const said = await this.link.exchange({ path: '/v1/token' }, deadline).catch((error) => {
      if (!(error instanceof NoAnswerError)) throw error;
    });
    const member = said?.reply.member;
    wellFormed(
      typeof member !== 'number' || member === this.number,
      `this gateway is member ${member}'s, but the option "member" is ${this.number}, so this call sent nothing. That option names the gateway's member, who need not be the payer's`,
    );
    this.#isChecked = said !== undefined && said.status < 500 && said.status !== 429;
  }
}
