/** What is shown in place of any page while the gateway asks for a token. */

import { h } from '../dom.js';
import { token, useToken } from '../gateway.js';
import { heading, notice } from '../parts.js';

export function signInPage() {
  const input = h('input', {
    type: 'password',
    required: '',
    pattern: ' *[!-~]+ *',
    autocomplete: 'off',
    'aria-label': 'Token',
  });
  const submit = (event) => {
    event.preventDefault();
    useToken(input.value.trim());
  };
  return [
    heading('Sign in'),
    h(
      'div.card',
      notice(
        token() ? 'That token is unknown, revoked or expired' : 'This gateway needs a token',
        ['Its operator makes one that can only read with ', h('code', 'granary gateway token create NAME'), '.'],
        h('form.row', { onsubmit: submit }, input, h('button.button', 'Sign in')),
      ),
    ),
  ];
}
