# Completes ringstream's commands and options, in bash and zsh. The command writes the rules itself,
# so they cannot fall behind it.
source <(ringstream completion)
