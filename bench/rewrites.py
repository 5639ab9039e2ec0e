"""Respells a query at random, in ways that keep its value at every cut. A query's expression is also one of Python's."""
import ast, copy, dataclasses, itertools, json, random, typing

FOLDS = {"any", "all", "count", "sum", "min", "max"}
OPPOSITE = {ast.Eq: "!=", ast.NotEq: "==", ast.Lt: ">=", ast.LtE: ">", ast.Gt: "<=", ast.GtE: "<", ast.In: "not in", ast.NotIn: "in"}
SIGN = {ast.Eq: "==", ast.NotEq: "!=", ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">="}
MIRROR = {"==": "==", "!=": "!=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
Spellings = typing.Iterator[tuple[str, str]]  # the name of a rewrite, and its result


def parse(source: str) -> ast.expr:
    return ast.parse(f"({source}\n)", mode="eval").body


class DoubleQuotes(ast.NodeTransformer):
    def visit_Constant(self, node: ast.Constant) -> ast.expr:
        return ast.Name(json.dumps(node.value)) if isinstance(node.value, str) else node


def bare(node: ast.AST) -> str:
    return ast.unparse(DoubleQuotes().visit(copy.deepcopy(node)))


def text(node: ast.AST) -> str:
    return f"({bare(node)})"


def names(source: str) -> set[str]:
    return {node.id for node in ast.walk(parse(source)) if isinstance(node, ast.Name)}


def renamed(source: str, old: str, new: str) -> str:
    tree = parse(source)
    for node in ast.walk(tree):
        if isinstance(node, ast.Name) and node.id == old:
            node.id = new
    return text(tree)


def conjuncts(node: ast.expr) -> list[str]:
    if isinstance(node, ast.BoolOp) and isinstance(node.op, ast.And):
        return [part for value in node.values for part in conjuncts(value)]
    return [] if bare(node) == "true" else [text(node)]


def both(parts: list[str]) -> str:
    return f"({' and '.join(parts) or 'true'})"


def negation(source: str) -> str:
    match parse(source):
        case ast.UnaryOp(ast.Not(), operand):
            return text(operand)
        case ast.BoolOp(op, values):
            return "(" + (" or " if isinstance(op, ast.And) else " and ").join(negation(text(it)) for it in values) + ")"
        case ast.Compare(left, [relation], [right]):
            return f"({text(left)} {OPPOSITE[type(relation)]} {text(right)})"
    return f"(not {source})"


@dataclasses.dataclass
class Loops:
    """An aggregate, with all its filters in one list."""
    fold: str
    body: str
    clauses: list[tuple[str, str]]  # the names, and the domain
    filters: list[str]

    @staticmethod
    def of(node: ast.AST) -> "Loops | None":
        match node:
            case ast.Call(ast.Name(fold), [ast.GeneratorExp(body, loops)], [] | [ast.keyword("default", ast.Constant(0))]) if fold in FOLDS:
                return Loops(fold, text(body), [(bare(it.target).strip("()"), bare(it.iter)) for it in loops],
                             [part for it in loops for test in it.ifs for part in conjuncts(test)])
        return None

    def but(self, **changes: typing.Any) -> str:
        """Its text after some changes. Each filter stands as early as it can."""
        it = dataclasses.replace(self, **changes)
        words, waiting = [], it.filters
        for place, (target, domain) in enumerate(it.clauses):
            ready = [test for test in waiting if not names(test) & it.bound(place + 1)]
            waiting = [test for test in waiting if test not in ready]
            words.append(f"for {target} in {domain}" + (f" if {both(ready)}" if ready else ""))
        generator = f"({it.body} {' '.join(words)})"
        return f"min({generator}, default=0)" if it.fold == "min" else it.fold + generator

    def bound(self, first: int = 0) -> set[str]:
        return {name for target, _ in self.clauses[first:] for name in names(target)}


def of_folds(it: Loops) -> Spellings:
    body, opposite = it.body, negation(it.body)
    if it.fold == "any":
        yield "not-all", f"not {it.but(fold='all', body=opposite)}"
        for test in ("> 0", ">= 1", "!= 0"):
            yield "count-positive", f"{it.but(fold='count')} {test}"
        yield "max-of-flag", it.but(fold="max", body=f"(1 if {body} else 0)") + " == 1"
        match parse(body):
            case ast.BoolOp(ast.Or(), options):
                yield "any-of-each", " or ".join(it.but(body=text(option)) for option in options)
        for part in (parts := conjuncts(parse(body))):
            rest = it.filters + [other for other in parts if other != part]
            match parse(part):
                case ast.Compare(left, [ast.Gt()], [ast.Constant(int(limit))]):
                    yield "extreme", f"{it.but(fold='max', body=text(left), filters=rest)} > {limit}"
                case ast.Compare(high, [ast.Gt()], [low]) | ast.Compare(low, [ast.Lt()], [high]):
                    yield "extreme", it.but(fold="max", body=f"{text(high)} - {text(low)}", filters=rest) + " > 0"
                    yield "extreme", it.but(fold="min", body=f"{text(low)} - {text(high)}", filters=rest) + " < 0"
    elif it.fold == "all":
        yield "not-any", f"not {it.but(fold='any', body=opposite)}"
        yield "count-zero", f"{it.but(fold='count', body=opposite)} == 0"
        yield "count-all", f"{it.but(fold='count')} == {it.but(fold='count', body='true')}"
    elif it.fold == "count":
        yield "sum-of-ones", it.but(fold="sum", body="1", filters=it.filters + conjuncts(parse(body)))
        yield "sum-of-flags", it.but(fold="sum", body=f"(1 if {body} else 0)")
        yield "complement", f"{it.but(body='true')} - {it.but(body=opposite)}"
    elif it.fold == "sum":
        if it.filters:
            yield "conditional-addend", it.but(body=f"({body} if {it.filters[-1]} else 0)", filters=it.filters[:-1])
        match parse(body):
            case ast.BinOp(left, ast.Add() | ast.Sub() as op, right):
                yield "two-sums", f"{it.but(body=text(left))} {'+' if isinstance(op, ast.Add) else '-'} {it.but(body=text(right))}"
    else:
        yield "mirrored-extreme", "-" + it.but(fold="min" if it.fold == "max" else "max", body=f"-{body}")


def of_loops(it: Loops) -> Spellings:
    if it.fold in ("any", "all", "count"):
        wanted: typing.Callable[[str], str] = negation if it.fold == "all" else str
        parts = conjuncts(parse(wanted(it.body)))
        if it.filters:
            yield "filters-to-body", it.but(body=wanted(both(it.filters + parts)), filters=[])
        for part in parts if len(parts) > 1 else []:
            yield "body-to-filters", it.but(body=wanted(part), filters=it.filters + [other for other in parts if other != part])
    for place in range(1, len(it.clauses)):
        outer, inner = it.clauses[:place], it.clauses[place:]
        if not names(outer[-1][0]) & names(inner[0][1]):
            yield "swap-loops", it.but(clauses=[*outer[:-1], inner[0], outer[-1], *inner[1:]])
        if it.fold not in ("min", "max"):
            late = [test for test in it.filters if names(test) & it.bound(place)]
            yield "nest", it.but(fold="sum" if it.fold == "count" else it.fold, body=it.but(clauses=inner, filters=late),
                                 clauses=outer, filters=[test for test in it.filters if test not in late])


def of_domains(it: Loops, fresh: str) -> Spellings:
    def over(place: int, clauses: list[tuple[str, str]], *tests: str) -> str:
        return it.but(clauses=it.clauses[:place] + clauses + it.clauses[place + 1:], filters=[*tests, *it.filters])

    for at, (name, domain) in enumerate(it.clauses):
        match parse(domain):
            case ast.Call(ast.Name("pairs"), [processes]):
                one, other = name.split(", ")
                for test in (f"{one} != {other}", f"name({one}) != name({other})"):
                    yield "two-loops", over(at, [(one, bare(processes)), (other, bare(processes))], test)
            case ast.Attribute(_, variable) | ast.Subscript(_, ast.Constant(str(variable))):
                yield "all-keys", over(at, [(name, f"keys({json.dumps(variable)})")], f"{name} in {domain}")
            case ast.Name("events") | ast.Call(ast.Name("events")):
                yield "histories", over(at, [(fresh, domain.replace("events", "procs", 1)), (name, f"history({fresh})")], f"seq({name}) > 0")
            case ast.Name("inflight") if it.fold in ("sum", "count"):
                yield "sent-less-received", f"{over(at, [(name, 'sent')])} - {over(at, [(name, 'received')])}"
            case ast.Name("inflight"):
                yield "sent-not-received", over(at, [(name, "sent")], f"(not any({fresh} == {name} for {fresh} in received))")


def of_comparisons(left: ast.expr, sign: str, right: ast.expr, fresh: str) -> Spellings:
    one, other = text(left), text(right)
    yield "mirror", f"{other} {MIRROR[sign]} {one}"
    loops = Loops.of(left)
    if sign not in ("==", "!=") or isinstance(left, ast.BinOp) or isinstance(right, ast.BinOp) or loops and loops.fold not in ("any", "all"):
        yield "difference", f"{one} - {other} {sign} 0"
        yield "other-relation", {"<": f"{one} + 1 <= {other}", "<=": f"{one} < {other} + 1", ">": f"{one} >= {other} + 1",
                                 ">=": f"{one} > {other} - 1", "==": f"{one} <= {other} and {one} >= {other}",
                                 "!=": f"{one} < {other} or {one} > {other}"}[sign]
        if sign == "!=":
            yield "distance", f"abs({one} - {other}) > 0"
    if loops and isinstance(right, ast.Constant):
        if loops.fold == "max" and sign == ">":
            yield "some-member", loops.but(fold="any", body=f"{loops.body} > {other}")
        name, domain = loops.clauses[0]
        if loops.fold == "count" and (sign, right.value) in ((">", 1), (">=", 2)) and len(loops.clauses) == 1 and domain.startswith("procs"):
            test = both([*loops.filters, loops.body])
            yield "some-pair", f"any({test} and {renamed(test, name, fresh)} for {name}, {fresh} in pairs({domain}))"


def of_operators(node: ast.AST, fresh: str, rng: random.Random) -> Spellings:
    match node:
        case ast.Compare(left, [relation], [right]):
            yield "double-negation", f"not {negation(text(node))}"
            if type(relation) in SIGN:
                yield from of_comparisons(left, SIGN[type(relation)], right, fresh)
            elif isinstance(right, ast.List):
                options = " or ".join(f"{text(left)} == {text(it)}" for it in right.elts)
                yield "list-to-or", options if isinstance(relation, ast.In) else negation(options)
            for named in sorted({bare(it) for it in ast.walk(node) if isinstance(it, ast.Call) and bare(it.func) == "proc"}):
                yield "loop-of-one", f"any({bare(node).replace(named, fresh)} for {fresh} in procs{named.removeprefix('proc')})"
        case ast.BoolOp(op, values):
            yield "de-morgan", f"not {negation(text(node))}"
            yield "shuffle", text(ast.BoolOp(op, rng.sample(values, len(values))))
            first, rest = text(values[0]), text(ast.BoolOp(op, values[1:]))
            yield "conditional", f"{rest} if {first} else false" if isinstance(op, ast.And) else f"true if {first} else {rest}"
            for value in values if isinstance(op, ast.And) else []:
                others = [text(it) for it in values if it is not value]
                if (inner := Loops.of(value)) and inner.fold == "any" and not inner.bound() & names(both(others)):
                    yield "into-any", inner.but(body=both([*others, inner.body]))
        case ast.Call(ast.Name("lost"), [message]):
            yield "deliveries", f"deliveries({bare(message)}) == 0"
        case ast.Call(ast.Name("src"), [message]):
            yield "sender", f"name(sender({bare(message)}))"
        case ast.Call(ast.Name("len"), [keys]):
            yield "count-keys", f"count(true for {fresh} in {bare(keys)})"
        case ast.Call(ast.Name("abs"), [value]):
            yield "greater-sign", f"max({text(value)}, -{text(value)})"


@dataclasses.dataclass
class Replacement(ast.NodeTransformer):
    old: ast.AST
    new: ast.AST

    def visit(self, node: ast.AST) -> ast.AST:
        return self.new if node is self.old else self.generic_visit(node)


def respell(query: str, rng: random.Random, most: int) -> tuple[str, list[str]]:
    """The query after up to so many rewrites, and their names. Each kind that applies is as likely as any other."""
    modality, source = query.split(None, 1)
    tree: ast.AST = parse(source)
    applied = []
    for _ in range(rng.randint(1, most)):
        fresh = next(name for number in itertools.count() if (name := f"v{number}") not in names(text(tree)))
        choices: dict[str, list[tuple[ast.AST, str]]] = {}
        for node in ast.walk(tree):
            loops = Loops.of(node)
            found = [*of_folds(loops), *of_loops(loops), *of_domains(loops, fresh)] if loops else of_operators(node, fresh, rng)
            for kind, result in found:
                choices.setdefault(kind, []).append((node, result))
        if choices:
            applied.append(rng.choice(sorted(choices)))
            node, result = rng.choice(choices[applied[-1]])
            tree = parse(text(Replacement(node, parse(result)).visit(tree)))
    return f"{modality} {bare(tree)}", applied
