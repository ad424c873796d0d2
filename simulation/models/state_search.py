"""Breadth-first search of a model's states, with and without each of its mutations."""
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

T = TypeVar("T")
S = TypeVar("S", bound=Hashable)
NO_MUTATION = ""


@dataclass(frozen=True)
class Model(Generic[S]):
    name: str
    initial_state: S
    generate_steps: Callable[[S, str], Iterator[tuple[str, S]]]
    find_violation: Callable[[S], str | None]
    mutations: tuple[str, ...]


def set_item(values: tuple[T, ...], index: int, value: T) -> tuple[T, ...]:
    return values[:index] + (value,) + values[index + 1:]


def search_states(model: Model[S], mutation: str) -> tuple[int, list[str]]:
    """Returns the state count and the shortest counterexample, which is empty if none exists."""
    parents: dict[S, tuple[S, str] | None] = {model.initial_state: None}
    queue = deque([model.initial_state])
    while queue:
        state = queue.popleft()
        if violation := model.find_violation(state):
            trace = [f"VIOLATION: {violation}"]
            while parent := parents[state]:
                state, label = parent
                trace.append(label)
            return len(parents), trace[::-1]
        for label, successor in model.generate_steps(state, mutation):
            if successor not in parents:
                parents[successor] = (state, label)
                queue.append(successor)
    return len(parents), []


def check_models(*models: Model[S]) -> int:
    """Prints each result. Returns exit status 0 if exactly the mutations have counterexamples."""
    exit_status = 0
    for model in models:
        for mutation in (NO_MUTATION, *model.mutations):
            state_count, trace = search_states(model, mutation)
            print(f"{model.name}, {mutation or 'all rules'}: {state_count} states,"
                  f" {'; '.join(trace) or 'no violation'}", flush=True)
            if bool(trace) != bool(mutation):
                exit_status = 1
    return exit_status
