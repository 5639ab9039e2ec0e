// The query editor, on CodeMirror. It is large, so it is loaded when somebody starts to type.
import { acceptCompletion, autocompletion, moveCompletionSelection } from '@codemirror/autocomplete';
import { defaultKeymap, history, historyKeymap } from '@codemirror/commands';
import { HighlightStyle, bracketMatching, syntaxHighlighting } from '@codemirror/language';
import { setDiagnostics } from '@codemirror/lint';
import { Prec } from '@codemirror/state';
import { EditorView, keymap, placeholder } from '@codemirror/view';
import { tags } from '@lezer/highlight';
import { html } from 'page/dom.js';
import { completeFrom, queryLanguage } from 'page/query-language.js';

const colours = HighlightStyle.define([
  { tag: tags.keyword, color: 'var(--violet)', fontWeight: '600' },
  { tag: tags.typeName, color: 'var(--blue)' },
  { tag: [tags.string, tags.number], color: 'var(--green)' },
  { tag: tags.propertyName, color: 'var(--amber)' },
]);

const theme = EditorView.theme({
  '&.cm-focused': { outline: 'none' },
  '.cm-scroller': { font: '12.5px/1.5 var(--mono)' },
  '.cm-content': { padding: '6px 4px', caretColor: 'var(--ink)' },
  '.cm-placeholder': { color: 'var(--quiet)' },
  '.cm-tooltip': { border: '1px solid var(--rule)', borderRadius: '6px', background: 'var(--card)' },
  '.cm-tooltip-autocomplete ul li[aria-selected]': { background: 'var(--blue)', color: 'var(--card)' },
  '.cm-lintRange-error': { background: 'none', textDecoration: 'underline wavy var(--red)' },
});

/** Takes the place of a textarea, with its text and its cursor. */
export function replaceWithEditor(field, { vocabulary, onChange, onSubmit }) {
  // In a shadow root CodeMirror makes its styles by script, so the policy can forbid inline ones.
  const host = html('div.editor', { id: field.id });
  const root = host.attachShadow({ mode: 'open', delegatesFocus: true });
  const focused = document.activeElement === field;
  const { value: doc, selectionStart: anchor, selectionEnd: head } = field;
  field.replaceWith(host);
  const view = new EditorView({
    doc, selection: { anchor, head }, parent: root, root,
    extensions: [
      queryLanguage, syntaxHighlighting(colours), bracketMatching(), history(), theme,
      EditorView.lineWrapping, placeholder(field.placeholder),
      EditorView.contentAttributes.of({ 'aria-label': 'Query' }),
      autocompletion({ override: [completeFrom(vocabulary)], icons: false, selectOnOpen: false }),
      Prec.high(keymap.of([
        { key: 'Tab', run: acceptFirst },
        { key: 'Enter', run: () => (onSubmit(), true) },
      ])),
      keymap.of([...defaultKeymap, ...historyKeymap]),
      EditorView.domEventHandlers({ beforeinput: typeOverSelection }),
      EditorView.updateListener.of(({ docChanged }) => docChanged && onChange()),
    ],
  });
  if (focused) view.focus();
  return {
    text: () => view.state.doc.toString(),
    /** Underlines the place of an error, or nothing if it is null. */
    mark: (error) => view.dispatch(setDiagnostics(view.state, error ? [{
      from: Math.min(error.position, view.state.doc.length), to: Math.min(error.end, view.state.doc.length),
      severity: 'error', message: error.message,
    }] : [])),
  };
}

/** Left to itself, Chromium would keep the old colour in an inline style, which the policy forbids. */
function typeOverSelection({ inputType, data }, view) {
  if (inputType !== 'insertText' || view.state.selection.main.empty) return false;
  view.dispatch(view.state.replaceSelection(data), { userEvent: 'input.type' });
  return true;
}

/** Nothing is selected when the list opens, so that Enter asks a query that ends in a word. */
function acceptFirst(view) {
  return acceptCompletion(view) || (moveCompletionSelection(true)(view) && acceptCompletion(view));
}
